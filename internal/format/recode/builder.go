package recode

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"entente/internal/format/arith"
	"entente/internal/record"
)

const (
	mostEras   = 1 << 12
	mostDigits = 6 // of a unit, which is then a second

	// pageNumbers bounds the lists that a builder inserts into.
	pageNumbers = 1 << 10
	// A track with fewer records than one in sparse of its numbers is left out, as its positions would cost too much.
	sparse = 8

	// What a builder's parts take in memory, with the slack of growing lists.
	draftSize, pageSize, pointSize, segmentSize = 256, 128, 24, 108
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
	pages       map[uint64]*page
}

type point struct {
	seq     uint64
	reading int64
}

type page struct {
	points   []point // the first of each stride
	segments []segment
}

// NewBuilder returns a builder that takes about limit bytes of memory at most. Its table takes less.
func NewBuilder(network string, limit int) *Builder {
	b := &Builder{network: network}
	b.room.Store(int64(limit))
	return b
}

func (b *Builder) afford(size int) bool { return b.room.Load() > 0 && b.room.Add(-int64(size)) >= 0 }

// Add learns from records. It passes over home-only ones, so that a table shows nothing
// that may not cross. It is safe for concurrent use.
func (b *Builder) Add(records []record.Record) {
	var d *draft
	var before *record.Record
	era := 0
	for i := range records {
		r := &records[i]
		if r.HomeOnly || r.ObservedAt == record.NoReading || before != nil && isCopy(r, before) {
			continue
		}
		if before == nil || r.Teller != before.Teller {
			d = b.draftOf(r.Teller)
		}
		if before == nil || r.Stamp.Era != before.Stamp.Era {
			era = b.eraOf(r.Stamp.Era)
		}
		if before = r; d != nil && era < mostEras {
			b.add(d, r, uint16(era))
		}
	}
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
		d, _ = b.drafts.LoadOrStore(t, &draft{digits: mostDigits, pages: map[uint64]*page{}})
	}
	return d.(*draft)
}

func (b *Builder) add(d *draft, r *record.Record, era uint16) {
	d.mu.Lock()
	defer d.mu.Unlock()
	here := point{r.Seq, r.ObservedAt}
	if d.seen == 0 {
		d.first, d.last = here, here
	}
	// Numbers that are hashes or instants would take a page each, for a track that will be left out.
	if max(d.last.seq, r.Seq)-min(d.first.seq, r.Seq) > 1<<20+d.seen*pageNumbers {
		return
	}
	p := d.pages[r.Seq/pageNumbers]
	if p == nil {
		if !b.afford(pageSize + segmentSize) {
			return
		}
		p = new(page)
		d.pages[r.Seq/pageNumbers] = p
	}
	if d.seen++; r.Seq < d.first.seq {
		d.first = here
	} else if r.Seq > d.last.seq {
		d.last = here
	}
	for r.ObservedAt%powersOfTen[d.digits] != 0 {
		d.digits--
	}
	b.addPoint(p, here)
	b.addSegment(p, segmentOf(r, era))
}

func (b *Builder) addPoint(p *page, here point) {
	i := int(here.seq % pageNumbers / stride)
	if i >= len(p.points) || p.points[i].seq/stride != here.seq/stride {
		i = sort.Search(len(p.points), func(i int) bool { return p.points[i].seq/stride >= here.seq/stride })
	}
	if i == len(p.points) || p.points[i].seq/stride != here.seq/stride {
		if b.afford(pointSize) {
			p.points = slices.Insert(p.points, i, here)
		}
	} else if here.seq < p.points[i].seq {
		p.points[i] = here
	}
}

// addSegment lets a neighbour take a record in, or else starts a segment. One that
// contradicts the segment around it is left for its body to explain.
func (b *Builder) addSegment(p *page, s segment) {
	i := sort.Search(len(p.segments), func(i int) bool { return p.segments[i].from > s.from })
	if i > 0 && (p.segments[i-1].absorb(&s) || s.to <= p.segments[i-1].to) || i < len(p.segments) && p.segments[i].absorb(&s) {
		return
	}
	if len(p.segments) == 0 || b.afford(segmentSize) {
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
	points := []point{d.first}
	for _, number := range slices.Sorted(maps.Keys(d.pages)) {
		page := d.pages[number]
		points = append(points, page.points...)
		for _, s := range page.segments {
			if n := len(p.uploads); n == 0 || !p.uploads[n-1].absorb(&s) {
				p.uploads = append(p.uploads, s)
			}
		}
	}
	p.fitClocks(append(points, d.last))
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
