package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Backup writes an archive of everything that the network had saved before the call.
func (s *Service) Backup(ctx context.Context, w io.Writer) error { return s.backup(ctx, w, omission{}) }

func (s *Service) backup(ctx context.Context, w io.Writer, earlier omission) error {
	if s.Board.State().Rehearses() {
		return fmt.Errorf("%w: this is a rehearsal, and its backup would pass for one of the real network", rpc.ErrRefused)
	}
	err := s.writeArchive(ctx, w, "", inventory.Whole, earlier)
	if err == nil {
		s.noteMade()
	}
	return err
}

// Carry writes an archive of the shareable records that a partner's last known
// inventory lacks, or of all of them.
func (s *Service) Carry(ctx context.Context, w io.Writer, partner string, all bool) error {
	if !s.Board.State().SignedWith(partner) {
		return fmt.Errorf("%w: partner: %s has no treaty in force with %.70q, and never had one", rpc.ErrRefused, s.Identity.Network, partner)
	}
	if s.Board.State().Rehearses() {
		return fmt.Errorf("%w: this is a rehearsal, and %s would take its reports for real ones", rpc.ErrRefused, partner)
	}
	var theirs []frontier.Span
	if !all {
		theirs = s.Catalog.Fresh(ctx, catalog.SharedOf(partner), nil).Spans
	}
	return s.writeArchive(ctx, w, partner, inventory.Shared, omission{spans: theirs})
}

func (s *Service) writeArchive(ctx context.Context, w io.Writer, partner string, scope inventory.Scope, theirs omission) error {
	if err := s.Store.GatherDocuments(ctx); err != nil {
		return err
	}
	omit := inventory.Held{}
	omit.Add(theirs.spans...)
	var readers []string
	if partner != "" {
		readers = []string{partner}
	}
	if partner != "" && s.Board.State().Sharing().MayCopy(s.Identity.Network) {
		if err := s.Store.CopyFor(ctx, partner, theirs.spans); err != nil {
			return err
		}
		if s.Board.State().HasLeft(partner) { // it must be able to pass home's history on
			if err := s.Store.CopyFor(ctx, sharing.Newcomer, nil); err != nil {
				return err
			}
			if err := s.stateLegacy(ctx, s.Identity.Network); err != nil {
				return err
			}
		}
	}
	summarised, err := s.summarisedFor(ctx, partner)
	if err != nil {
		return err
	}
	own, listings, err := s.Catalog.Taker.Take(ctx, scope, readers...)
	if err != nil {
		return err
	}
	if theirs.after != "" {
		if err := s.unlessRolledBack(own, theirs.spans); err != nil {
			return err
		}
	}
	label, state := archive.Label{Network: s.Identity.Network, For: partner, After: theirs.after}, s.Board.State()
	if partner == "" {
		signed := slices.DeleteFunc(slices.Clone(state.Held()), func(h metadata.Held) bool { return h.Anchor != state.Anchor() })
		label.Extent, label.Revoked, label.Losses = archive.ExtentOf(own.Spans, len(signed)), state.RevocationsMade(), state.LossMark()
		label.Version, label.Under = state.ClusterVersion(), state.LatestMap().Addressing()
		label.Unconfirmed = slices.ContainsFunc(listings, func(l catalog.Listing) bool { return l.Unconfirmed })
	}
	out := &archiver{service: s, backup: partner == "", takes: func(h metadata.Held) bool { return h.Shared || partner == "" }}
	if out.Writer, err = archive.NewWriter(w, label, s.Identity, state.Recipients(cmp.Or(partner, s.Identity.Network))); err != nil {
		return err
	}
	for _, l := range listings {
		allowed := slices.DeleteFunc(omit.Lacks(l.Spans), func(span frontier.Span) bool {
			return !s.mayCarry(span.Log.Origin, partner) || s.Board.State().Sharing().Access(span.Log, readers...) != sharing.Given
		})
		for _, spans := range inventory.ByPartition(allowed) {
			if err := out.blocks(ctx, l.Store, spans); err != nil {
				return err
			}
		}
	}
	if err := out.summaries(ctx, summarised, own); err != nil {
		return err
	}
	// Those of third networks go along, so that their import points can too. The documents are no older than they.
	inventories := append(s.Catalog.Partners(), own)
	if err := out.documents(); err != nil {
		return err
	}
	for _, v := range inventories {
		if v.Subject.Network != partner && s.mayCarry(v.Subject.Network, partner) && v.Verify(out.told) == nil &&
			(partner == "" || v.MayPass(out.told.Sharing(), partner)) {
			_ = out.Write(archive.Entry{Inventory: v}) // Close reports it
		}
	}
	return out.Close()
}

// mayCarry reports whether a file for a partner may have an origin's records. A backup, which is for none, has all.
// Carrying home's own to a paused or former partner is its operator's choice. Carrying a third network's is not.
func (s *Service) mayCarry(origin, partner string) bool {
	state := s.Board.State()
	return partner == "" || origin == s.Identity.Network || origin == partner ||
		slices.Contains(state.Partners(), partner) && state.EverMember(origin) && !state.Withholds(origin, partner) && !state.Withholds(partner, origin)
}

// An archiver writes one archive.
type archiver struct {
	*archive.Writer
	service *Service
	backup  bool
	takes   func(metadata.Held) bool // says which documents go into it
	told    *metadata.State          // whose documents have been written

	only     inventory.Held // if not nil, a block that cannot be cut to this is left out
	withheld bool           // one was
}

// documents writes those that are new since the last call, as a block may be sealed by a new key.
func (a *archiver) documents() error {
	state := a.service.Board.State()
	if state == a.told {
		return nil
	}
	var docs []trust.Document
	for _, h := range state.Held() {
		if a.takes(h) && (a.told == nil || !a.told.Has(h.ID)) {
			docs = append(docs, h.Document)
		}
	}
	for a.told = state; len(docs) > 0; {
		some := trust.FirstBatch(docs, batchBytes)
		if err := a.Write(archive.Entry{Documents: some}); err != nil {
			return err
		}
		docs = docs[len(some):]
	}
	return nil
}

// blocks writes spans of one partition, if it can from the store that listed them.
func (a *archiver) blocks(ctx context.Context, lister string, spans []frontier.Span) error {
	const patience = 30 * time.Second // for another replica to get what the lister had
	s := a.service
	for progressed := time.Now(); len(spans) > 0; {
		page, err := s.Store.Blocks(ctx, lister, spans)
		if err == nil {
			err = a.documents()
		}
		got := inventory.Held{}
		for _, b := range page {
			// With its positions, a restored block can be sealed again in the pieces in which partners hold it.
			if b.Treaty = 0; !a.backup || !b.Span.Log.Lane.Shared() {
				b.Positions = nil
			}
			if got.Add(b.Span); a.only != nil && len(a.only.Lacks([]frontier.Span{b.Span})) > 0 {
				a.withheld = true
			} else if err == nil {
				err = a.Write(archive.Entry{Block: &b})
			}
		}
		if err != nil {
			return err
		}
		if spans = got.Lacks(spans); len(got) > 0 {
			progressed = time.Now()
		} else if time.Since(progressed) > patience || !host.Sleep(ctx, time.Second) {
			return errors.Join(ctx.Err(), fmt.Errorf("%w: no replica in reach has %s", rpc.ErrUnavailable, spans[0]))
		}
	}
	return nil
}
