package recode

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

const (
	mostEras   = 1 << 12
	mostDigits = 6 // of a unit, which is then a second

	// pageNumbers bounds the lists that a builder inserts into.
	pageNumbers = 1 << 10
	// A track with fewer records than one in sparse of its numbers is left out, as its positions would cost too much.
	sparse = 8

	// What a builder's parts take in memory, with the slack of growing lists.
	draftSize, pageSize, pointsSize, segmentSize = 256, 64, 576, 108
)

// A Builder gathers a table from one network's records, in any order. Once its
// memory is used up it learns no more, and the table guesses worse.
type Builder struct {
	network string
	room    atomic.Int64
	drafts  sync.Map // *record.Teller -> *draft

	mu   sync.Mutex
	eras dictionary[record.Era]
}

// A draft is a track as far as it has been seen.
type draft struct {
	mu          sync.Mutex
	seen        uint64
	first, last point
	digits      int
	pages       []page // from that of first to that of last
	touched     uint64 // only so that loads are not optimised away
}

type point struct {
	seq     uint64
	reading int64
}

type page struct {
	cells    uint64 // a bit for each stride that has a point
	points   *points
	segments []segment
}

type points struct {
	readings [pageNumbers / stride]int64
	places   [pageNumbers / stride]uint8 // in the stride
}

// NewBuilder returns a builder that takes about limit bytes of memory at most. Its table takes less.
func NewBuilder(network string, limit int) *Builder {
	b := &Builder{network: network}
	b.room.Store(int64(limit))
	return b
}

func (b *Builder) afford(size int) bool { return b.room.Load() > 0 && b.room.Add(-int64(size)) >= 0 }

// Add learns from runs of records, such as a block's. It passes over home-only ones, so that
// a table shows nothing that may not cross. It is safe for concurrent use.
func (b *Builder) Add(runs iter.Seq[[]record.Record]) {
	drafts := map[*record.Teller]*draft{} // quicker than the shared ones
	var era record.Era
	number := -1
	for run := range runs {
		for len(run) > 0 {
			teller, n := run[0].Teller, 1
			for n < len(run) && run[n].Teller == teller && run[n].Stamp.Era == run[0].Stamp.Era {
				n++
			}
			told := run[:n]
			if run = run[n:]; !slices.ContainsFunc(told, func(r record.Record) bool { return teaches(&r) }) {
				continue
			}
			d, ok := drafts[teller]
			if !ok {
				d = b.draftOf(teller)
				drafts[teller] = d
			}
			if number < 0 || told[0].Stamp.Era != era {
				era, number = told[0].Stamp.Era, b.eraOf(told[0].Stamp.Era)
			}
			if d != nil && number < mostEras {
				b.addTold(d, told, uint16(number))
			}
		}
	}
}

func teaches(r *record.Record) bool { return !r.HomeOnly && r.ObservedAt != record.NoReading }

// addTold takes records of one teller and era.
func (b *Builder) addTold(d *draft, told []record.Record, era uint16) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// Each record's page and segments are far away in memory. Touched here, they are all fetched at once.
	for i := range told {
		if p := d.page(told[i].Seq); p != nil && len(p.segments) > 0 {
			d.touched += p.segments[int(told[i].Seq%pageNumbers)*len(p.segments)/pageNumbers].from
		}
	}
	for i := range told {
		if r := &told[i]; teaches(r) && (i == 0 || !isCopy(r, &told[i-1])) {
			b.add(d, r, era)
		}
	}
}

// page returns the page of a number, or nil if that lies beyond those that the draft has.
func (d *draft) page(seq uint64) *page {
	if i := seq/pageNumbers - d.first.seq/pageNumbers; i < uint64(len(d.pages)) {
		return &d.pages[i]
	}
	return nil
}

func (b *Builder) eraOf(e record.Era) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.eras.find(e); !ok && len(b.eras.list) == mostEras {
		return mostEras
	}
	return b.eras.number(e)
}

func (b *Builder) draftOf(t *record.Teller) *draft {
	d, ok := b.drafts.Load(t)
	if !ok {
		if !b.afford(draftSize + trackSize + t.Size) {
			return nil
		}
		d, _ = b.drafts.LoadOrStore(t, &draft{digits: mostDigits})
	}
	return d.(*draft)
}

func (b *Builder) add(d *draft, r *record.Record, era uint16) {
	here := point{r.Seq, r.ObservedAt}
	if d.seen == 0 {
		d.first, d.last = here, here
	}
	p := d.page(r.Seq)
	if p == nil {
		// Numbers that are hashes or instants would take a page each, for a track that will be left out.
		from, to := min(d.first.seq, r.Seq), max(d.last.seq, r.Seq)
		more := int(min(to/pageNumbers-from/pageNumbers, math.MaxInt32/pageSize)) + 1 - len(d.pages)
		if to-from > 1<<20+d.seen*pageNumbers || !b.afford(more*pageSize) {
			return
		}
		d.pages = slices.Insert(d.pages, len(d.pages)*one(r.Seq >= d.first.seq), make([]page, more)...)
		p = &d.pages[r.Seq/pageNumbers-from/pageNumbers]
	}
	if d.seen++; r.Seq < d.first.seq {
		d.first = here
	} else if r.Seq > d.last.seq {
		d.last = here
	}
	for d.digits > 0 && r.ObservedAt%powersOfTen[d.digits] != 0 {
		d.digits--
	}
	if p.points == nil && b.afford(pointsSize) {
		p.points = new(points)
	}
	// A cell's first number is best, and until that comes any will do.
	if cell := r.Seq % pageNumbers / stride; p.points != nil && (r.Seq%stride == 0 || p.cells>>cell&1 == 0) {
		p.points.readings[cell], p.points.places[cell] = r.ObservedAt, uint8(r.Seq%stride)
		p.cells |= 1 << cell
	}
	b.addSegment(p, segmentOf(r, era))
}

// addSegment lets a neighbour take a record in, or else starts a segment. One that
// contradicts the segment around it is left for its body to explain.
func (b *Builder) addSegment(p *page, s segment) {
	i := sort.Search(len(p.segments), func(i int) bool { return p.segments[i].from > s.from })
	if i > 0 && (p.segments[i-1].absorb(&s) || s.to <= p.segments[i-1].to) || i < len(p.segments) && p.segments[i].absorb(&s) {
		return
	}
	if b.afford(segmentSize) || len(p.segments) == 0 {
		p.segments = slices.Insert(p.segments, i, s)
	}
}

// Finish returns the table, and its bytes for ReadTable. Every body's models start as
// they would be after the primer: some typical records in canonical order, which the
// table includes. The builder cannot be used again.
func (b *Builder) Finish(primer []record.Record) (*Table, []byte) {
	var plans []*plan
	for teller, d := range b.drafts.Range {
		if d := d.(*draft); d.seen > 0 && d.last.seq-d.first.seq < d.seen*sparse {
			plans = append(plans, d.plan(teller.(*record.Teller)))
		}
		b.drafts.Delete(teller)
	}
	chain(plans)
	c := tableCoder{coder: coder{arith.NewWriter(), math.MaxInt}}
	t := c.table(b.network, b.eras.list, plans)
	covered, _ := t.divide(primer)
	return t, join([]byte{version}, c.Finish(), t.prime(arith.NewWriter(), covered, math.MaxInt).Finish())
}

// chain puts tracks in order, and joins into lines those of one source that do not overlap in time.
func chain(plans []*plan) {
	const slack = 2400 // ticks, as the tick of a segment may be that of any of its records
	began := func(p *plan) int64 { return p.uploads[0].upper.tick }
	slices.SortFunc(plans, func(p, q *plan) int {
		return cmp.Or(cmp.Compare(p.names[0], q.names[0]), cmp.Compare(began(p), began(q)), slices.Compare(p.names[:], q.names[:]))
	})
	for i := 1; i < len(plans); i++ {
		p, before := plans[i], plans[i-1]
		p.follows = p.names[0] == before.names[0] && began(p)+slack >= before.uploads[len(before.uploads)-1].upper.tick
	}
}

func (d *draft) plan(t *record.Teller) *plan {
	p := &plan{names: [4]string{t.Source, t.JoinedBoot, t.Authority, t.Level}, first: d.first.seq, last: d.last.seq, digits: d.digits}
	known := []point{d.first}
	for i, page := range d.pages {
		for rest := page.cells; rest != 0; rest &= rest - 1 {
			cell := uint64(bits.TrailingZeros64(rest))
			seq := (d.first.seq/pageNumbers+uint64(i))*pageNumbers + cell*stride + uint64(page.points.places[cell])
			known = append(known, point{seq, page.points.readings[cell]})
		}
		for _, s := range page.segments {
			if n := len(p.uploads); n == 0 || !p.uploads[n-1].absorb(&s) {
				p.uploads = append(p.uploads, s)
			}
		}
	}
	p.fitClocks(append(known, d.last))
	p.fitUploads()
	return p
}

// fitClocks places the anchors among points, which run from the track's first number to its last.
func (p *plan) fitClocks(points []point) {
	unit := powersOfTen[p.digits]
	for cell := range p.last/stride - p.first/stride + 2 {
		seq := p.first
		if cell > 0 {
			from := (p.first/stride + cell - 1) * stride
			seq = from + min(stride, p.last-from)
		}
		for points[1].seq < seq {
			points = points[1:]
		}
		a, b := points[0], points[1]
		p.clocks = append(p.clocks, between(a.reading/unit, b.reading/unit, seq-a.seq, b.seq-a.seq))
	}
	var steps, strays []int64
	for i := 2; i < len(p.clocks)-1; i++ {
		steps = append(steps, p.clocks[i]-p.clocks[i-1])
	}
	if p.pace = median(steps); len(steps) < 3 {
		p.pace = between(0, p.clocks[len(p.clocks)-1]-p.clocks[0], stride, p.last-p.first)
		return
	}
	for _, step := range steps {
		strays = append(strays, abs(step-p.pace))
	}
	// At random, a step strays by a sixth of the pace.
	if calm := bits.Len64(uint64(abs(p.pace)/max(median(strays), 1))) - 3; calm > 2 {
		p.calm = min(calm, 59)
	}
}

// fitUploads stretches the segments over all the track's numbers.
func (p *plan) fitUploads() {
	var sizes []int64
	kind := uint8(lowerMoves | upperMoves)
	p.uploads[0].from = p.first
	for i := range p.uploads {
		s := &p.uploads[i]
		if s.to = p.last; i+1 < len(p.uploads) {
			s.to = p.uploads[i+1].from - 1
		}
		s.choose(kind)
		sizes, kind = append(sizes, int64(s.to-s.from+1)), s.kind
	}
	p.batch = int(median(sizes))
}

func median(values []int64) int64 {
	slices.Sort(values)
	return at(values, len(values)/2)
}
