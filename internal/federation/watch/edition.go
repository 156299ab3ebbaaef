package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// An edition is what bulletins are drawn from: one reading of the clock, one meeting with a majority, and one look at the logs.
// It is made for no one watcher, so all the partners that follow a partition can share it.
type edition struct {
	made chan struct{} // closed once the next six are set

	round       Round
	at          watermark.Point
	except      []record.Partition
	unconfirmed record.PartitionSet                    // these get no point either
	creditors   map[string][]record.Partition          // nor do these, for one watcher
	offerable   map[record.Partition]frontier.Frontier // nil if its maker's watch ended meanwhile

	tied chan enclosure // holds the last, except while one is being tied
}

// An enclosure is the blocks of some spans, as a bulletin carries them.
type enclosure struct {
	spans  []frontier.Span
	bundle *block.Bundle
	loose  []block.Block
}

// A Press lets the watches of one store share editions. Its zero value is ready, and is safe for concurrent use.
type Press struct {
	mu      sync.Mutex
	waiting []*subscriber
}

// A subscriber is a watch that is between two bulletins.
type subscriber struct {
	parts   []record.Partition
	from    time.Time // it wants no edition before then
	wake    func()
	edition *edition // which another watch has begun for it
}

func (p *Press) subscribe(s *subscriber) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, s)
}

func (p *Press) unsubscribe(s *subscriber) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, func(other *subscriber) bool { return other == s })
}

// begin returns the edition that has been begun for a subscriber. If there is none, it begins one for some partitions, and wakes
// every subscriber that follows any of them. The caller must then make it, for all that they want.
func (p *Press) begin(s *subscriber, parts []record.Partition) (_ *edition, wanted *record.PartitionSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s != nil && s.edition != nil {
		return s.edition, nil
	}
	ed := &edition{made: make(chan struct{}), tied: make(chan enclosure, 1)}
	ed.tied <- enclosure{}
	own, now := record.SetOf(parts), time.Now()
	wanted = new(own)
	p.waiting = slices.DeleteFunc(p.waiting, func(other *subscriber) bool {
		if other == s || now.Before(other.from) || !slices.ContainsFunc(other.parts, func(p record.Partition) bool { return own[p] }) {
			return other == s
		}
		for _, p := range other.parts {
			wanted[p] = true
		}
		other.edition = ed
		other.wake()
		return true
	})
	return ed, wanted
}

// edition returns one of some partitions, which was begun after the watch's last bulletin.
func (e *export) edition(ctx context.Context, round Round, parts []record.Partition) (*edition, error) {
	for {
		ed, wanted := e.Press.begin(e.waiting, parts)
		if e.waiting = nil; wanted != nil {
			e.draw(ctx, ed, round, record.PartitionsWhere(func(p record.Partition) bool { return wanted[p] && (slices.Contains(parts, p) || round.Ready(p)) }))
			return ed, ctx.Err()
		}
		select {
		case <-ed.made:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !slices.ContainsFunc(parts, func(p record.Partition) bool { _, has := ed.offerable[p]; return !has }) {
			return ed, nil
		}
	}
}

// draw makes an edition. The order is the proof: read the clock, then meet a majority, then look.
func (e *export) draw(ctx context.Context, ed *edition, round Round, parts []record.Partition) {
	defer close(ed.made)
	now, timed := e.Replica.Floor()
	if except, unconfirmed, ok := round.Confirm(ctx, parts); ok && timed { // with no time, the majority still tells what is recalled
		ed.at, ed.except, ed.unconfirmed, ed.creditors = now, except, record.SetOf(unconfirmed), round.Creditors(parts)
	}
	if offerable, unsaved := round.Offerable(ctx, parts); ctx.Err() == nil {
		ed.round, ed.offerable, ed.except = round, offerable, append(ed.except, unsaved...)
	}
}

// pointFor returns the edition's point for some of its partitions, and those of which that says nothing. If it would say nothing of any, there is none.
func (ed *edition) pointFor(parts []record.Partition) (at watermark.Point, except []record.Partition) {
	excepted := record.SetOf(ed.except)
	except = slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !excepted[p] })
	if ed.at == (watermark.Point{}) || len(except) > 0 && len(except) == len(parts) {
		return watermark.Point{}, nil
	}
	return ed.at, except
}

// tie returns the blocks of some small home spans. Watches that keep in step enclose the same, which are then packed and signed once.
func (e *export) tie(ed *edition, spans []frontier.Span) (enclosure, error) {
	if len(spans) == 0 {
		return enclosure{}, nil
	}
	last := <-ed.tied
	defer func() { ed.tied <- last }()
	if slices.Equal(last.spans, spans) {
		return last, nil
	}
	var all []block.Block
	for _, span := range spans {
		blocks, err := e.Logs.ServeToTie(span)
		if err != nil {
			return enclosure{}, err
		}
		for _, b := range blocks {
			b.Seal = b.Seal.Bare()
			all = append(all, b)
		}
	}
	bundle, loose, err := block.Tie(all, e.Identity)
	if err != nil {
		return enclosure{}, err
	}
	last = enclosure{spans, bundle, loose}
	return last, nil
}
