package picture

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// Note takes all the records of a span that is about to be held, in canonical order. It
// touches no disk, and keeps nothing that they refer to. In a rush it does nothing, since
// pulling many records at once costs far less than taking them as they come.
func (p *Picture) Note(span frontier.Span, records []record.Record) {
	part := p.partition(span.Log.Partition)
	part.mu.Lock()
	defer part.mu.Unlock()
	if part.opened.Load() && part.recentBytes() < p.RecentBytes && len(records) < p.FewRecords && !part.leavesAGap(span) {
		part.remember(span, records)
	}
}

// leavesAGap reports whether the home record before a span has not been seen. Each gap is pulled
// by itself, so a block with many would be unpacked many times. The caller holds the lock.
func (p *partition) leavesAGap(span frontier.Span) bool {
	from := span.Range.From
	return span.Log.Origin == p.picture.Home && from > 0 && len(p.seen[span.Log].Lacks(frontier.Range{From: from - 1, To: from})) > 0
}

func (p *partition) recentBytes() (n int) {
	for _, t := range p.recent {
		n += t.Size()
	}
	return n
}

// remember adds a span to the recent claims, unless some of it has been seen. The caller holds the lock.
func (p *partition) remember(span frontier.Span, records []record.Record) bool {
	if frontier.Count(p.seen.lacks(span)) < span.Len() {
		return false
	}
	p.add(span.Log.Origin, records).spans.add(span)
	p.seen.add(span)
	p.unjudged += span.Len()
	return true
}

func (p *partition) add(origin string, records []record.Record) *table {
	t := p.recent[origin]
	if t == nil {
		t = &table{spans: coverage{}}
		p.recent[origin] = t
	}
	p.serial++
	t.serial = p.serial
	addThings(&t.Table, records, t.serial)
	return t
}

// addThings takes records of any things.
func addThings(t *run.Table, records []record.Record, serial uint64) {
	for len(records) > 0 {
		n := 1
		for n < len(records) && records[n].Thing == records[0].Thing {
			n++
		}
		t.Add(records[:n], serial)
		records = records[n:]
	}
}

// Apply gives a picture that has no logs some records of one network. Their order,
// batching and repetition make no difference to any answer.
func (p *Partition) Apply(records []record.Record) {
	if len(records) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.add(records[0].Teller.Network, records); p.recentBytes() >= p.picture.RecentBytes {
		p.flush()
	}
}

// flush turns the recent tables into layers. The caller holds the lock.
func (p *partition) flush() {
	b := builders.Take()
	defer builders.GiveBack(b)
	for origin, t := range p.recent {
		b.PutTable(&t.Table)
		l := &layer{b.Finish(p.picture.dir), contents{Origin: origin, Spans: t.spans.spans(), Serial: t.serial}}
		p.layers, p.unsaved = append(slices.Clip(p.layers), l), true
	}
	clear(p.recent)
}

// load takes a run that was just made here.
func (p *Picture) load(b []byte) *run.Run {
	r, _ := p.dir.Load(b) // only another format fails
	return r
}

// spill saves a large run that nobody else holds yet. If that fails, a checkpoint tries again.
func (p *partition) spill(r *run.Run) *run.Run {
	if r.Size() >= p.picture.SmallRun && p.picture.Disk != nil && !p.wary.Load() {
		_ = p.save(r)
	}
	return r
}

// AddRun takes a run.Builder's run of all the records of some spans, of one partition and origin,
// that are about to be held. If the run cannot be used, the partition pulls the records instead.
func (p *Picture) AddRun(spans []frontier.Span, b []byte, tellers ...uint32) {
	part := p.partition(spans[0].Log.Partition)
	if part.open(); p.dir.Unsaved() > int64(p.UnsavedBytes) {
		return
	}
	generation := part.generation.Load()
	if len(b) < p.SmallRun {
		b = slices.Clone(b) // it stays in memory, and may be part of a large message
	}
	if r, err := p.dir.Load(b, tellers...); err == nil {
		_ = part.addLayer(generation, &layer{part.spill(r), contents{Origin: spans[0].Log.Origin, Spans: spans}})
	}
}

func (p *partition) addLayer(generation uint64, l *layer) error {
	p.mu.Lock()
	fresh, current := frontier.Count(p.seen.lacks(l.Spans...)), p.generation.Load() == generation
	if fresh > 0 && current {
		p.serial++
		l.Serial, l.Unchecked = p.serial, fresh < frontier.Count(l.Spans)
		p.layers, p.unsaved = append(slices.Clip(p.layers), l), true
		p.seen.add(l.Spans...)
		p.unjudged += fresh
		p.mu.Unlock()
		return nil
	}
	p.mu.Unlock()
	if l.Release(); !current {
		return errReset
	}
	return nil
}

// behind returns what the logs hold that has not been seen, as of a generation.
func (p *partition) behind(held frontier.Frontier) (lacking []frontier.Span, generation uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(held) > 0 && (len(p.caughtUp) == 0 || &held[0] != &p.caughtUp[0]) {
		for _, span := range held.Minus(p.caughtUp) {
			if span.Log.Lane != frontier.Private {
				lacking = append(lacking, p.seen.lacks(span)...)
			}
		}
		if len(lacking) == 0 {
			p.caughtUp = held
		}
	}
	return lacking, p.generation.Load()
}

// Pull has the partition see all that the logs hold.
func (p *Partition) Pull() {
	p.note(p.attempt(func() error {
		_, err := p.catchUp()
		return err
	}))
}

// catchUp returns a generation in which the partition has seen all that the logs held at the call.
func (p *partition) catchUp() (uint64, error) {
	logs := p.picture.Logs
	p.open()
	// A drop after this is seen by whoever compares the generation.
	before := p.generation.Load()
	if err := p.overlayAgain(before); logs == nil || err != nil {
		return before, err
	}
	held := logs.Frontier(p.number)
	if lacking, _ := p.behind(held); len(lacking) == 0 {
		return before, nil
	}
	defer p.pulling.take()()
	lacking, generation := p.behind(held)
	if generation != before {
		return 0, errReset
	}
	if err := p.pull(generation, lacking); err != nil {
		return 0, fmt.Errorf("bring the picture of partition %d up to date: %w", p.number, err)
	}
	if lacking, generation = p.behind(held); len(lacking) > 0 || generation != before {
		return 0, errReset
	}
	return before, nil
}

var errNoRoom = errors.New("the disk takes no runs, and memory has room for no more")

func (p *partition) pull(generation uint64, spans []frontier.Span) error {
	if p.picture.dir.Unsaved() > int64(p.picture.UnsavedBytes) && p.picture.refused.Load() {
		return errNoRoom
	}
	if frontier.Count(spans) < p.picture.FewRecords {
		var err error
		if spans, err = p.pullFew(generation, spans); err != nil {
			return err
		}
	}
	// Under traffic, readers would otherwise rebuild every partition at once, and none would be done until all were.
	if frontier.Count(spans) >= 16*p.picture.FewRecords {
		defer p.picture.rebuilding.take()()
	}
	return p.build(spans, func(l *layer) error { return p.addLayer(generation, l) })
}

// pullFew adds spans to the recent claims, and returns those that came in larger blocks.
func (p *partition) pullFew(generation uint64, spans []frontier.Span) (left []frontier.Span, _ error) {
	for _, wanted := range spans {
		err := p.picture.Logs.Replay(wanted, func(span frontier.Span, things Things) error {
			var all []record.Record
			if wanted.Range.Contains(span.Range) {
				if err := things(func(records []record.Record) bool { all = append(all, records...); return true }); err != nil {
					return err
				}
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.generation.Load() != generation {
				return errReset
			}
			if p.recentBytes() >= p.picture.RecentBytes {
				p.flush()
			}
			if all == nil || !p.remember(span, all) {
				left = append(left, frontier.Span{Log: span.Log, Range: span.Range.Within(wanted.Range)})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return left, nil
}

// build makes layers from the logs: one of each large block, and one of many small ones.
func (p *partition) build(spans []frontier.Span, yield func(*layer) error) error {
	const recordBytes = 128
	largeBlock, manyRecords := 16*p.picture.FewRecords, p.picture.CacheBytes/6/recordBytes
	b := builders.Take()
	defer builders.GiveBack(b)
	finish := func(spans []frontier.Span) error {
		return yield(&layer{p.spill(b.Finish(p.picture.dir)), contents{Origin: spans[0].Log.Origin, Spans: spans}})
	}
	var small column.Pile
	var scratch record.Scratch // of the pile
	plain := 0                 // the size of its records
	piled, built := coverage{}, coverage{}
	finishSmall := func() error {
		if len(piled) == 0 {
			return nil
		}
		defer scratch.Release()
		b.AddPile(&small)
		spans := piled.spans()
		clear(piled)
		plain = 0
		return finish(spans)
	}
	take := func(span frontier.Span, things Things) error {
		if len(built.lacks(span)) == 0 {
			return nil
		}
		if built.add(span); span.Len() >= largeBlock {
			if err := things(func(records []record.Record) bool { b.Add(records); return true }); err != nil {
				b.Close()
				return err
			}
			return finish([]frontier.Span{span})
		}
		piled.add(span)
		all := scratch.Take(span.Len())[:0]
		err := things(func(records []record.Record) bool { all = append(all, records...); return true })
		for i := range all {
			plain += column.Size(&all[i])
		}
		if small.Add(all); err != nil || small.Len() < manyRecords && !column.Bulky(small.Len(), plain) {
			return err
		}
		return finishSmall()
	}
	spans = slices.Clone(spans)
	slices.SortStableFunc(spans, func(a, b frontier.Span) int { return strings.Compare(a.Log.Origin, b.Log.Origin) })
	for i, span := range spans {
		err := p.picture.Logs.Replay(span, take)
		if err == nil && (i+1 == len(spans) || spans[i+1].Log.Origin != span.Log.Origin) {
			err = finishSmall()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
