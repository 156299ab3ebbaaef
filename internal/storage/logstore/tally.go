package logstore

import (
	"cmp"
	"maps"
	"slices"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Tally sums up the records at some positions of one origin's shared logs in one
// partition. It is true of those positions on every replica, so one can be handed on or stored.
type Tally struct {
	_     struct{} `cbor:",toarray"`
	Spans []frontier.Span
	Count int64      // of distinct observations
	Sum   record.Sum // of their distinct stamped copies
	// Adopted says that some of it is another replica's word, which Audit has yet to check. Only earlier releases took that.
	Adopted bool
}

// A reckoning is how far one origin's records in a partition have been counted. Nothing
// is counted as it arrives: a write should not wait for that, and many records cost far less together.
type reckoning struct {
	held     int // records in shared lanes
	recalled int // of those
	counted  int // of the others
	tally    Tally
	offers   []Tally // whose spans may not all be held yet
	apart    Tally   // the last that Surplus made
}

func (r *reckoning) uncounted() int { return r.held - r.recalled - r.counted }

func (p *partition) reckoning(origin string) *reckoning {
	if p.reckonings[origin] == nil {
		p.reckonings[origin] = new(reckoning)
	}
	return p.reckonings[origin]
}

// offer keeps a tally for the next count to start from. The caller holds the lock.
func (p *partition) offer(t Tally) {
	const most = 3
	if len(t.Spans) > 0 {
		r := p.reckoning(t.Spans[0].Log.Origin)
		r.offers = append(slices.Clone(r.offers[max(len(r.offers)+1-most, 0):]), t)
	}
}

// Uncounted returns how many of a partition's records Tally has yet to look at, at most.
func (l *Ledger) Uncounted(p record.Partition) (n int) {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	for _, r := range part.reckonings {
		n += r.uncounted()
	}
	return n
}

// Tally returns the number of distinct shareable observations from each network, and
// the digest of their distinct stamped copies. It first counts whatever has not been.
func (l *Ledger) Tally(p record.Partition) (counts map[string]int64, sum record.Sum, _ error) {
	return l.tally(p, trustAny)
}

func trustAny(Tally) bool { return true }

func (l *Ledger) tally(p record.Partition, trust func(Tally) bool) (counts map[string]int64, sum record.Sum, _ error) {
	part := &l.partitions[p]
	part.countTurn <- struct{}{}
	defer func() { <-part.countTurn }()
	defer l.readers.enter()()
	return l.total(part, part.stocks(trust), trust)
}

// Still returns a partition's Tally, and calls look while the partition holds exactly what that covers.
// Writes wait for look and not for the count. The slow part of its work belongs in prepare, for which only imports wait.
func (l *Ledger) Still(p record.Partition, prepare, look func()) (counts map[string]int64, sum record.Sum, _ error) {
	part := &l.partitions[p]
	part.importTurn <- struct{}{}
	prepare()
	part.countTurn <- struct{}{}
	defer func() { <-part.countTurn }()
	defer l.readers.enter()()
	part.homeTurn <- struct{}{}
	look()
	stocks := part.stocks(trustAny)
	<-part.homeTurn
	<-part.importTurn
	return l.total(part, stocks, trustAny)
}

// A stock is what a partition held of an origin at one moment.
type stock struct {
	origin    string
	reckoning *reckoning // nil if its tally has all of them, and is trusted
	starts    []Tally    // that tally comes first
	parts     []part
}

// stocks returns one for each origin, in order.
func (p *partition) stocks(trust func(Tally) bool) (all []stock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, origin := range slices.Sorted(maps.Keys(p.reckonings)) {
		if r := p.reckonings[origin]; r.uncounted() > 0 || !trust(r.tally) {
			all = append(all, p.stock(origin))
		} else {
			all = append(all, stock{origin: origin, starts: []Tally{r.tally}})
		}
	}
	return all
}

// stock needs the lock.
func (p *partition) stock(origin string) stock {
	r := p.reckoning(origin)
	parts := p.partsWhere(func(log frontier.Log) bool { return log.Origin == origin && log.Lane.Shared() })
	return stock{origin, r, append([]Tally{r.tally}, r.offers...), parts}
}

// total counts some stocks. The caller has the turn to count, and has entered l.readers.
func (l *Ledger) total(part *partition, stocks []stock, trust func(Tally) bool) (counts map[string]int64, sum record.Sum, err error) {
	counts = map[string]int64{}
	for _, s := range stocks {
		t := s.starts[0]
		if s.reckoning != nil {
			if t, _, err = l.countStock(part, s, trust); err != nil {
				return nil, sum, err
			}
		}
		if sum = sum.Plus(t.Sum); t.Count > 0 {
			counts[s.origin] = t.Count
		}
	}
	return counts, sum, nil
}

// count returns the tally of all that is held of an origin, and the parts that hold it. The caller has entered l.readers.
func (l *Ledger) count(p record.Partition, origin string, trust func(Tally) bool) (t Tally, counted []part, err error) {
	part := &l.partitions[p]
	part.countTurn <- struct{}{}
	defer func() { <-part.countTurn }()
	part.mu.Lock()
	s := part.stock(origin)
	part.mu.Unlock()
	return l.countStock(part, s, trust)
}

// Surplus returns how many of one origin's records at some positions are notices, or second copies of others among them.
// It passes over those that are not held, or cannot be told from the rest of their block. It goes on from its last count where it can.
func (l *Ledger) Surplus(p record.Partition, origin string, spans []frontier.Span) (int64, error) {
	part := &l.partitions[p]
	part.countTurn <- struct{}{}
	defer func() { <-part.countTurn }()
	defer l.readers.enter()()
	part.mu.Lock()
	s := part.stock(origin)
	s.starts = append(s.starts, s.reckoning.apart)
	part.mu.Unlock()
	within, err := l.countWithin(s, spans)
	if err != nil {
		return 0, err
	}
	s.parts, _, _ = divide(s.parts, spans)
	s.starts = append(s.starts, within)
	t, _, err := l.countParts(s, trustAny)
	if err != nil {
		return 0, err
	}
	part.mu.Lock()
	defer part.mu.Unlock()
	s.reckoning.apart = t
	return int64(frontier.Count(t.Spans)) - t.Count, nil
}

// countWithin returns a tally of all that one of a stock's has within some spans, by taking out the rest. It chooses the one
// that spares the most reading, or returns an empty one. So a backlog is not read again for the few records before it.
func (l *Ledger) countWithin(s stock, spans []frontier.Span) (Tally, error) {
	var best Tally
	var inside, outside []part
	most := 0
	for _, start := range s.starts {
		covered, _, ok := divide(s.parts, start.Spans)
		in, out, _ := divide(covered, spans)
		if spared := frontier.Count(spansOf(in)) - frontier.Count(spansOf(out)); ok && spared > most {
			best, inside, outside, most = start, in, out, spared
		}
	}
	within := frontier.Union(spansOf(inside))
	rest, _, err := l.countOn(Tally{}, inside, outside)
	return Tally{Spans: within, Count: best.Count - rest.Count, Sum: best.Sum.Minus(rest.Sum), Adopted: best.Adopted}, err
}

// countParts starts from the largest tally that it can trust and use.
func (l *Ledger) countParts(s stock, trust func(Tally) bool) (t Tally, counted []part, _ error) {
	all, starts := s.parts, s.starts
	fresh := all
	slices.SortStableFunc(starts, func(a, b Tally) int { return frontier.Count(b.Spans) - frontier.Count(a.Spans) })
	for _, start := range starts {
		if inside, outside, ok := divide(all, start.Spans); ok && trust(start) {
			t, counted, fresh = start, inside, outside
			break
		}
	}
	return l.countOn(t, counted, fresh)
}

// countOn adds to a tally what some fresh parts have and the counted ones lack. It returns all the parts.
func (l *Ledger) countOn(t Tally, counted, fresh []part) (Tally, []part, error) {
	for len(fresh) > 0 {
		// The imprints take memory, so a long history is counted in stages.
		n := 0
		for records, plain := 0, 0; n < len(fresh) && records < 2*column.MaxRecords && !column.Bulky(records, plain); n++ {
			if records += fresh[n].Len(); fresh[n].piece != nil {
				plain += fresh[n].piece.plain
			}
		}
		feeds, err := l.feedsOf(fresh[:n])
		if err == nil {
			t, err = l.extend(t, counted, spansOf(fresh[:n]), feeds, func(*column.Part, kinds, record.Sum) {})
		}
		if err != nil {
			return Tally{}, nil, err
		}
		counted, fresh = append(counted, fresh[:n]...), fresh[n:]
	}
	return t, counted, nil
}

// countStock keeps what it has counted, for the next count to start from.
func (l *Ledger) countStock(of *partition, s stock, trust func(Tally) bool) (t Tally, counted []part, err error) {
	if t, counted, err = l.countParts(s, trust); err != nil {
		return Tally{}, nil, err
	}
	// If the partition has been emptied meanwhile, nothing refers to r any more.
	r, size := s.reckoning, frontier.Count(t.Spans)
	of.mu.Lock()
	defer of.mu.Unlock()
	before := r.counted
	r.tally, r.counted = t, size
	r.offers = slices.DeleteFunc(slices.Clone(r.offers), func(offer Tally) bool { return frontier.Count(offer.Spans) <= size })
	l.unlisted.Add(int64(max(size-before, 1)))
	return t, counted, nil
}

// countAhead offers tallies that cover some blocks which are partly held, before they replace the pieces that they contain.
// Nothing could then tell which of their records had been counted, so their origin's whole history would be counted again.
// That is also all that a failure here costs.
func (l *Ledger) countAhead(blocks []*block.Block) {
	for len(blocks) > 0 {
		leave, log := l.readers.enter(), blocks[0].Span.Log
		held, counted, err := l.count(log.Partition, log.Origin, trustAny)
		var spans []frontier.Span
		var feeds []*column.Feed
		blocks = slices.DeleteFunc(blocks, func(b *block.Block) bool {
			alike := b.Span.Log.Partition == log.Partition && b.Span.Log.Origin == log.Origin
			if alike {
				spans, feeds = append(spans, b.Span), append(feeds, b.Feed())
			}
			return alike
		})
		if t, failed := l.extend(held, counted, spans, feeds, func(*column.Part, kinds, record.Sum) {}); err == nil && failed == nil {
			part := &l.partitions[log.Partition]
			part.mu.Lock()
			part.offer(t)
			part.mu.Unlock()
		}
		leave()
	}
}

// extend returns a tally with the records of some more spans. It shows each part to also, with its kind and the total of its Sums.
func (l *Ledger) extend(t Tally, counted []part, spans []frontier.Span, feeds []*column.Feed, also func(*column.Part, kinds, record.Sum)) (Tally, error) {
	c := l.newCounter(counted, feeds)
	defer c.end()
	err := column.Merge(feeds, func(p *column.Part) bool {
		sum := c.add(p)
		also(p, c.kind, sum)
		return c.err == nil
	})
	if err = cmp.Or(err, c.err); err == nil {
		err = c.discount()
	}
	return Tally{Spans: frontier.Union(slices.Concat(t.Spans, spans)), Count: t.Count + c.count, Sum: t.Sum.Plus(c.sum), Adopted: t.Adopted}, err
}

// divide returns the parts that hold exactly some spans, and parts that hold all the rest.
// It fails if the spans are not all held, or end inside a block that cannot be cut.
func divide(all []part, spans []frontier.Span) (inside, outside []part, ok bool) {
	wanted := map[frontier.Log]frontier.Ranges{}
	for _, s := range spans {
		wanted[s.Log] = append(wanted[s.Log], s.Range)
	}
	for _, p := range all {
		lacking := wanted[p.log].Lacks(p.Range)
		switch {
		case len(lacking) == 0:
			inside = append(inside, p)
		case lacking[0] == p.Range || !p.cuttable():
			outside = append(outside, p)
		default:
			for _, r := range lacking {
				outside = append(outside, p.cut(r))
			}
			for _, r := range lacking.Lacks(p.Range) {
				inside = append(inside, p.cut(r))
			}
		}
	}
	return inside, outside, frontier.Count(frontier.Union(spansOf(inside))) == frontier.Count(spans)
}

// selectFrom yields what a part has about some things, and perhaps about others.
func (l *Ledger) selectFrom(p part, things []string, yield func([]record.Record) bool) error {
	if !p.wholePiece() {
		set, err := l.unpack(p)
		set.Each(yield)
		return err
	}
	b, err := l.read(p.piece)
	if err != nil {
		return err
	}
	return b.Select(things, yield)
}
