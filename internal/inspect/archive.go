package inspect

import (
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"entente/internal/archive"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/inventory"
)

// Archive checks a backup or a carried archive. A backup must have all that its
// maker's inventory lists.
func Archive(r io.Reader) (*Report, error) {
	a, err := archive.NewReader(r)
	if err != nil {
		return nil, err
	}
	first, err := a.Next()
	if err != nil {
		return nil, fmt.Errorf("read documents: %w", err)
	}
	keys, _, err := keysOf(first.Documents, func(s *charter.State) bool { return s.Home() == a.Label.Network })
	if err != nil {
		return nil, err
	}
	in := &inspection{Report: Report{Kind: a.Label.String()}}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	held, signed := inventory.Held{}, false
	for err == nil {
		var e archive.Entry
		switch e, err = a.Next(); {
		case errors.Is(err, archive.ErrDamaged):
			in.problem(err)
			err = nil
		case e.Block != nil:
			held.Add(e.Block.Span)
			keys := keys
			g.Go(func() error { in.checkBlock(e.Block, keys); return nil })
		case e.Inventory != nil:
			if err := e.Inventory.Verify(keys); err != nil {
				in.problem(err)
			} else if of := e.Inventory.Subject; of.Network == a.Label.Network && (a.Label.For != "" || of.Scope == inventory.Whole) {
				signed = true
				if lacking := held.Lacks(e.Inventory.Spans); a.Label.For == "" && len(lacking) > 0 {
					in.problem(fmt.Errorf("the backup lacks %d records that its inventory lists, first in %s", frontier.Count(lacking), lacking[0]))
				}
			}
		default:
			keys, _ = keys.Add(e.Documents...) // one that is left out shows when a seal needs it
		}
	}
	_ = g.Wait() // problems are in the report
	if !errors.Is(err, io.EOF) {
		in.problem(err)
	} else if !signed {
		in.problem(errors.New("the archive has no inventory by its maker"))
	}
	return in.finish(keys), nil
}
