package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

const (
	// callLastReports is given what the caller holds of the leaver's logs.
	callLastReports rpc.Stream[[]frontier.Span]    = "store/last-reports"
	callParted      rpc.Method[struct{}, struct{}] = "store/parted"
)

// ForPartners wraps the calls that are offered to other networks. A former member gets only those of a parting.
func (s *Service) ForPartners(calls http.Handler) http.Handler {
	parting := http.NewServeMux()
	callLastReports.Handle(parting, func(ctx context.Context, held []frontier.Span, w io.Writer) error {
		return s.Store.Rationed(ctx, func() error { return s.serveLastReports(ctx, held, w) })
	})
	callParted.Handle(parting, s.serveParted)
	parting.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		rpc.WriteError(w, fmt.Errorf("%w: %s has no treaty in force with %.70q", rpc.ErrForbidden, s.Identity.Network, rpc.Caller(r.Context()).Network))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.Board.State().HasLeft(rpc.Caller(r.Context()).Network) {
			parting.ServeHTTP(w, r)
		} else {
			calls.ServeHTTP(w, r)
		}
	})
}

// leftBehind returns the parting in which home has left a caller.
func (s *Service) leftBehind(ctx context.Context) (metadata.Parting, error) {
	caller, state := rpc.Caller(ctx).Network, s.Board.State()
	p, open := state.PartingWith(caller)
	if !open || !p.Leaving || state.Paused(caller) {
		return p, fmt.Errorf("%w: %s has no last reports for %.70q", rpc.ErrForbidden, s.Identity.Network, caller)
	}
	return p, nil
}

func (s *Service) serveLastReports(ctx context.Context, held []frontier.Span, w io.Writer) error {
	p, err := s.leftBehind(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(held, func(span frontier.Span) bool { return !span.Valid() }) {
		return fmt.Errorf("%w: malformed spans", rpc.ErrRefused)
	}
	remaining, _, err := s.Catalog.Taker.Take(ctx, inventory.Own)
	if err != nil {
		return err
	}
	v := s.Leaving.Inventory(p.Treaty)
	if v == nil {
		return peers.NotReady(s.Identity.Node)
	}
	state := s.Board.State()
	f := &farewell{reader: p.With, rules: state.Sharing(), listed: inventory.ByPartition(v.Spans), theirs: inventory.Held{}, gone: inventory.Held{}}
	f.archiver = archiver{service: s, only: inventory.Held{}, takes: func(h metadata.Held) bool { return h.Shared && h.Anchor == state.Anchor() && !h.OfTreaty() }}
	ours := inventory.Held{}
	ours.Add(remaining.Spans...)
	f.gone.Add(ours.Lacks(v.Spans)...)
	f.theirs.Add(held...)
	f.only.Add(v.Spans...)
	if f.Writer, err = archive.NewWriter(w, f.label(v), s.Identity, state.Recipients(p.With)); err != nil {
		return err
	}
	return f.write(ctx, v)
}

func (s *Service) serveParted(ctx context.Context, _ struct{}) (struct{}, error) {
	p, err := s.leftBehind(ctx)
	if err == nil {
		err = s.Board.Publish(s.ctx, p.End(s.Identity))
	}
	return struct{}{}, err
}
