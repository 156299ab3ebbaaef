package ledger

import (
	"cmp"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/shelf"
	"entente/internal/wire"
)

// Found is what Open learned besides the records.
type Found struct {
	Notes  []byte   // as last saved; nil if they were lost
	Damage []string // whatever was once durable and is no longer there
}

type holdings struct {
	pieces []*piece
	tail   []block.Set
}

// Open loads a directory. It writes nothing.
func Open(c Config) (*Ledger, Found, error) {
	saved, damage, err := readState(c.Disk)
	if err != nil {
		return nil, Found{}, err
	}
	l := &Ledger{Config: c, saving: make(chan struct{}, 1)}
	l.Picture = nil // until the frontiers are whole
	for p := range l.partitions {
		part := &l.partitions[p]
		part.homeTurn, part.importTurn = make(chan struct{}, 1), make(chan struct{}, 1)
		part.largeTurn = make(chan struct{}, 1)
		part.counts, part.numbers = map[string]int64{}, map[string]*numbers{}
	}
	found := make([]holdings, record.Partitions)
	var packDamage, walDamage []string
	l.packs, packDamage, err = shelf.Open(c.Disk, "pack", saved.Packs, func(at shelf.Place, payload []byte) error {
		var b block.Block
		err := wire.Unmarshal(payload, &b)
		h := &found[b.Span.Log.Partition]
		h.pieces = append(h.pieces, newPiece(&b, at))
		return err
	})
	if err != nil {
		return nil, Found{}, err
	}
	l.wal, walDamage, err = shelf.Open(c.Disk, "wal", saved.WAL, func(_ shelf.Place, payload []byte) error {
		batch, err := ReadBatch(c.Home, payload)
		if err != nil {
			return err
		}
		for set := range batch.Sets {
			h := &found[set.Span.Log.Partition]
			h.tail = append(h.tail, set)
		}
		return nil
	})
	if err != nil {
		l.packs.Close()
		return nil, Found{}, err
	}
	l.beginLife(saved.Lives)

	// A killed process may have left files whose names are not yet durable.
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	g.Go(c.Disk.Sync)
	slices.SortFunc(found, func(a, b holdings) int { return cmp.Compare(b.size(), a.size()) })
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

func (h holdings) size() (n int) {
	for _, p := range h.pieces {
		n += p.span.Len()
	}
	return n
}

func (l *Ledger) beginLife(lives []Mark) {
	const remembered = 1024
	if n := len(lives); n > 0 {
		lives[n-1].End = l.wal.End()
	}
	l.lives = append(lives[max(len(lives)-remembered, 0):], Mark{Life: l.Life})
}

// restore adds one partition's durable records, passing over damaged pieces.
func (l *Ledger) restore(h holdings) error {
	// Oldest first, so that few records raise a doubt.
	slices.SortStableFunc(h.pieces, func(a, b *piece) int {
		return cmp.Or(frontier.CompareLogs(b.span.Log, a.span.Log), byPosition(a, b))
	})
	for _, p := range h.pieces {
		if len(l.Lacks(p.span)) == 0 {
			continue
		}
		b, err := l.read(p)
		if err == nil {
			err = l.addBlock(b, *p.place.Load())
		}
		if err != nil && !errors.Is(err, shelf.ErrDamaged) {
			return err
		}
	}
	for _, set := range h.tail {
		l.addSet(set)
	}
	return nil
}
