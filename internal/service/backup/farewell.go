package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/divide"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

var errRulesChanged = fmt.Errorf("%w: the sharing rules are changing", rpc.ErrUnavailable)

// A farewell writes a leaver's last reports for one member that stayed. An error leaves the parting open.
type farewell struct {
	archiver
	reader string
	rules  *sharing.Rules
	listed [record.Partitions][]frontier.Span // what had been saved when home left
	gone   inventory.Held                     // what has been lost of that
	theirs inventory.Held                     // what the reader holds, or has been sent

	copies []frontier.Span // that stand for mixed spans
}

// label counts what the reader is owed. A mixed span that may not be named counts for nothing.
func (f *farewell) label(v *inventory.Inventory) archive.Label {
	label := archive.Label{Network: v.Subject.Network, For: f.reader}
	for _, span := range f.theirs.Lacks(v.Spans) {
		if !f.rules.MayName(span.Log, f.reader) {
			continue
		}
		if label.Owed += int64(span.Len()); span.Log.Lane.Plain() == frontier.Urgent {
			label.Urgent += int64(span.Len())
		}
	}
	return label
}

// write sends what the reader lacks, urgent kinds first, and the inventory. Then come copies of all that
// the reader could not relay to a network which may join later, since nobody else can make them.
func (f *farewell) write(ctx context.Context, v *inventory.Inventory) error {
	s, owed := f.service, f.theirs.Lacks(v.Spans)
	for _, urgent := range []bool{true, false} {
		lane := slices.DeleteFunc(slices.Clone(owed), func(span frontier.Span) bool { return (span.Log.Lane.Plain() == frontier.Urgent) != urgent })
		if err := f.send(ctx, lane, divide.Request{Reader: f.reader}); err != nil {
			return err
		}
	}
	if err := f.documents(); err != nil {
		return err
	}
	// The inventory gives an import point, so it goes only with all that was saved.
	if f.withheld || v.Head.Point() == (watermark.Point{}) {
		s.Log.Warn("some last reports may not cross by link; 'entente carry export' gives a former partner all that there are", "partner", f.reader)
	} else {
		spans := append(f.given(frontier.Union(slices.Concat(v.Spans, f.copies))), inventory.Omit(v.Subject.Network, f.rules.Omissions(v.Subject.Network, f.reader))...)
		_ = f.Write(archive.Entry{Inventory: inventory.Sign(s.Identity, v.Subject, v.Head.Era, v.Head.MS, spans)}) // Close reports it
	}
	stolen := slices.ContainsFunc(s.Board.State().Keys(), func(key metadata.Key) bool { return key.Stolen && key.Role == trust.RoleStore })
	err := f.send(ctx, v.Spans, divide.Request{Reader: sharing.Newcomer, Anew: stolen})
	if err == nil && !f.withheld {
		err = s.stateLegacy(ctx, v.Subject.Network)
	}
	if err := errors.Join(err, f.documents()); err != nil {
		return err
	}
	for _, reader := range []string{f.reader, sharing.Newcomer} {
		if !slices.Equal(f.rules.Omissions(v.Subject.Network, reader), f.told.Sharing().Omissions(v.Subject.Network, reader)) {
			return errRulesChanged
		}
	}
	return f.Close()
}

// given keeps the spans that the reader may have.
func (f *farewell) given(spans []frontier.Span) []frontier.Span {
	rules := f.service.Board.State().Sharing()
	return slices.DeleteFunc(spans, func(span frontier.Span) bool { return rules.Access(span.Log, f.reader) != sharing.Given })
}

// send writes what the reader lacks and may have of some listed spans. Copies take the place of those that are unfit for a request.
func (f *farewell) send(ctx context.Context, wanted []frontier.Span, req divide.Request) error {
	s := f.service
	for p, spans := range inventory.ByPartition(wanted) {
		req.Wanted, req.Listed = spans, f.listed[p]
		if slices.ContainsFunc(spans, req.Unfit(s.Board.State().Sharing())) {
			found, uncopied, err := s.Store.Substitute(ctx, req)
			if err != nil {
				return err
			} else if slices.ContainsFunc(found, req.Unfit(s.Board.State().Sharing())) {
				return errRulesChanged
			}
			spans, f.copies, f.withheld = found, append(f.copies, found...), f.withheld || len(uncopied) > 0
			f.only.Add(found...)
		}
		lacking := f.theirs.Lacks(f.given(spans))
		spans = f.gone.Lacks(lacking)
		f.withheld = f.withheld || frontier.Count(spans) < frontier.Count(lacking)
		if err := f.blocks(ctx, "", spans); err != nil {
			return err
		}
		f.theirs.Add(spans...)
	}
	return nil
}
