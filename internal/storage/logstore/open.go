package logstore

import (
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/segfile"
)

// Found is what Open learned besides the records.
type Found struct {
	Notes  []byte   // as last saved; nil if they were lost
	Damage []string // whatever was once durable and is no longer there
}

type holdings struct {
	pieces []*piece
	tail   []*block.Set
}

// Open loads a directory: its manifest, the blocks that came after that, and the tails. It writes nothing.
func Open(c Config) (*Ledger, Found, error) {
	saved, damage, err := readState(c.Disk)
	if err != nil {
		return nil, Found{}, err
	}
	var listed manifest
	if _, err := readChecked(c.Disk, ManifestFile, manifestFormat, &listed); err != nil || c.Afresh {
		listed = manifest{}
	}
	l := &Ledger{Config: c, saving: make(chan struct{}, 1)}
	l.Picture = nil // until the frontiers are whole
	for p := range l.partitions {
		part := &l.partitions[p]
		part.homeTurn, part.importTurn = make(chan struct{}, 1), make(chan struct{}, 1)
		part.countTurn, part.reckonings = make(chan struct{}, 1), map[string]*reckoning{}
	}
	found := make([]holdings, record.Partitions)
	var packDamage, walDamage []string
	l.packs, packDamage, err = segfile.OpenAfter(c.Disk, "pack", saved.Packs, listed.Packs, func(at segfile.Place, payload []byte) error {
		if len(payload) > 0 && payload[0] == surveyMark {
			return nil
		}
		var b block.Block
		err := wire.Unmarshal(payload, &b)
		h := &found[b.Span.Log.Partition]
		h.pieces = append(h.pieces, newPiece(&b, at))
		return err
	})
	if err != nil {
		return nil, Found{}, err
	}
	l.wal, walDamage, err = segfile.Open(c.Disk, "wal", saved.WAL, func(_ segfile.Place, payload []byte) error {
		batch, err := ReadBatch(c.Home, payload)
		if err != nil {
			return err
		}
		for set := range batch.Sets {
			h := &found[set.Span.Log.Partition]
			h.tail = append(h.tail, &set)
		}
		return nil
	})
	if err != nil {
		l.packs.Close()
		return nil, Found{}, err
	}
	l.beginLife(saved.Lives)
	l.unlist(listed, found)
	l.faults.aside = slices.DeleteFunc(listed.Aside, func(a asidePiece) bool { return !l.packs.Passed(placeOf(a.Block)) })

	// A killed process may have left files whose names are not yet durable.
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	g.Go(c.Disk.Sync)
	for _, h := range found {
		g.Go(func() error { return l.restore(h) })
	}
	if err := g.Wait(); err != nil {
		l.Close()
		return nil, Found{}, err
	}
	l.Picture = c.Picture
	return l, Found{saved.Notes, slices.Concat(damage, packDamage, walDamage)}, nil
}

func (l *Ledger) beginLife(lives []Mark) {
	const remembered = 1024
	if n := len(lives); n > 0 {
		lives[n-1].End = l.end()
	}
	l.lives = append(lives[max(len(lives)-remembered, 0):], Mark{Life: l.Life})
}

// restore adds one partition's durable records, and sets damaged pieces aside.
func (l *Ledger) restore(h holdings) error {
	slices.SortStableFunc(h.pieces, byPosition)
	for _, p := range h.pieces {
		if len(l.Lacks(p.span)) == 0 {
			continue
		}
		if p.survey.Load() == nil {
			b, err := l.read(p)
			if errors.Is(err, segfile.ErrDamaged) {
				l.faults.setAside(p)
				continue
			} else if err != nil {
				return err
			}
			outline, err := outlineOf(b.Feed())
			if err != nil {
				return err
			}
			l.describe(p, outline)
		}
		l.addPieces(nil, p)
	}
	for _, set := range h.tail {
		l.addSet(*set, true)
	}
	return nil
}
