package inspect

import (
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/trust"
)

// Archive checks a backup or a carried archive. With no key to an encrypted one, it checks
// that the file is as its maker signed it. Otherwise it checks what is in it.
func Archive(r io.Reader, ring trust.Keyring) (*Report, error) { return new(Chain).Archive(r, ring) }

// A Chain checks backups that add to each other, from the full one on. The zero value is ready.
type Chain struct{ held inventory.Held }

// Archive is that function, for the next file.
func (c *Chain) Archive(r io.Reader, ring trust.Keyring) (*Report, error) {
	if c.held == nil {
		c.held = inventory.Held{}
	}
	a, err := archive.NewReader(r)
	switch {
	case err != nil:
		return nil, err
	case ring == nil && a.Label.Key != nil:
		return fromOutside(a), nil
	}
	if err := a.Unlock(ring.Decrypt); err != nil {
		return nil, err
	}
	return fromInside(a, c.held)
}

func fromOutside(a *archive.Reader) *Report {
	in := &inspection{Report: Report{Kind: a.Label.String(), Network: a.Label.Network, Problems: []string{}, Encrypted: true}}
	for {
		f, err := a.NextFrame()
		switch {
		case errors.Is(err, io.EOF):
			if maker, err := a.Maker(); err != nil {
				in.problem(err)
			} else {
				in.Roots = []string{maker.Anchor.String()}
			}
			return &in.Report
		case err != nil:
			if in.problem(err); !errors.Is(err, archive.ErrDamaged) {
				return &in.Report
			}
		case f.IsBlock():
			in.Blocks++
		}
	}
}

// fromInside checks every seal, and that a backup has all that its maker's inventory lists, or that is held already.
func fromInside(a *archive.Reader, held inventory.Held) (*Report, error) {
	first, err := a.Next()
	if err != nil {
		return nil, fmt.Errorf("read documents: %w", err)
	}
	keys, _, err := keysOf(first.Documents, func(s *metadata.State) bool { return s.Home() == a.Label.Network })
	if err != nil {
		return nil, err
	}
	in := &inspection{Report: Report{Kind: a.Label.String()}}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	signed := false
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
			} else if of := e.Inventory.Subject; of.Network == a.Label.Network && (a.Label.For == "") == (of.Scope == inventory.Whole) {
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
	} else if a.Label.Salvaged {
		if _, err := a.Maker(); err != nil {
			in.problem(err)
		}
	} else if !signed {
		in.problem(errors.New("the archive has no inventory by its maker"))
	}
	return in.finish(keys), nil
}
