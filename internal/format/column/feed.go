package column

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// A Feed gives records of one network in canonical order, in parts that fit a processor's
// cache. A part is of one fact, and never divides the records that share a number.
type Feed struct {
	// Check, if set, sees each part first. An error ends the feed.
	Check func(part []record.Record) error

	rest             []record.Record // if there is no decoder
	scratch          record.Scratch
	decoder          *decoder
	page, fact, cell int // the next of each
	size             int
	ended            bool
	err              error
}

// FeedOf returns a feed of sorted records.
func FeedOf(sorted []record.Record) *Feed { return &Feed{rest: sorted} }

// Open returns a feed of what Decode would yield. Merge closes it.
func Open(network string, body []byte, n int) *Feed {
	f := new(Feed)
	return f.open(f.scratch.Take, network, body, n)
}

func (f *Feed) open(room record.Room, network string, body []byte, n int) *Feed {
	if f.err = checkBody(body, n); f.err != nil {
		return f
	}
	if body[0] == formatRows {
		f.rest, f.err = readRows(room, network, body[1:], n)
		return f
	}
	f.decoder = decoders.Take()
	if f.err = f.decoder.begin(network, body[1:], n); f.err == nil {
		f.decoder.internAll()
		f.decoder.facts = f.decoder.facts[:0]
	}
	return f
}

// Sessions yields bounds on the numbers of each session, perhaps several times. It is for a feed
// that has given no part yet, and unpacks none.
func (f *Feed) Sessions(yield func(t *record.Teller, low, high uint64)) {
	for i := range f.rest {
		yield(f.rest[i].Teller, f.rest[i].Seq, f.rest[i].Seq)
	}
	if d := f.decoder; d != nil && f.err == nil && d.err == nil {
		for i := range d.sessions {
			s := &d.sessions[i]
			yield(d.interned[s.standing], s.first.seq, s.last.seq)
		}
	}
}

// Next returns the next part, in a buffer that it reuses, or nil at the end or after an error.
func (f *Feed) Next() (part []record.Record) {
	switch {
	case f.err != nil || f.ended:
		return nil
	case f.decoder != nil:
		part = f.unpack()
	default:
		part = f.cut()
	}
	if f.ended = part == nil; !f.ended && f.Check != nil {
		f.err = f.Check(part)
	}
	if f.err != nil {
		return nil
	}
	return part
}

func (f *Feed) cut() (part []record.Record) {
	if len(f.rest) == 0 {
		return nil
	}
	n := 0
	for ; n < len(f.rest) && sameFact(&f.rest[n], &f.rest[0]); n++ {
		f.size += Size(&f.rest[n])
	}
	part, f.rest = f.rest[:n], f.rest[n:]
	return part
}

func sameFact(a, b *record.Record) bool { return a.Attribute == b.Attribute && a.Thing == b.Thing }

func (f *Feed) unpack() []record.Record {
	d := f.decoder
	if f.fact == len(d.facts) {
		if f.page == len(d.pages) {
			return nil
		}
		f.page, f.fact, f.cell = f.page+1, 0, 0
		d.readCells(f.page-1, d.nextPage(f.page-1))
	}
	if d.err == nil {
		fact := &d.facts[f.fact]
		cells := leadingPart(d.cells[f.cell:fact.end])
		d.run = resize(d.run, len(cells))
		d.expand(fact, cells, d.run)
		if f.cell += len(cells); f.cell == fact.end {
			f.fact++
		}
		if f.fact == len(d.facts) {
			d.close()
		}
	}
	if f.size = d.plain; d.err != nil {
		f.err = d.pageError(f.page - 1)
	}
	return d.run
}

// leadingPart ends with a session, unless that is long.
func leadingPart(cells []cell) []cell {
	if len(cells) <= partSize {
		return cells
	}
	n := partSize / 2
	for n < len(cells) && cells[n-1].left > 1 && (n < partSize || cells[n].seq == cells[n-1].seq) {
		n++
	}
	return cells[:n]
}

// Size returns the sum of the Sizes of the records, once all have been given.
func (f *Feed) Size() int { return f.size }

// Whole reports whether every record has been given, with no error.
func (f *Feed) Whole() bool { return f.ended && f.err == nil }

// closeAll leaves of some feeds only Size and Whole.
func closeAll(feeds []*Feed) {
	for _, f := range feeds {
		if f.decoder != nil {
			f.decoder.giveBack()
		}
		f.scratch.Release()
		f.decoder, f.rest = nil, nil
	}
}

// A Part is what Merge yields.
type Part struct {
	Records           []record.Record
	Feed              int  // its place among the feeds
	NewThing, NewFact bool // it is the first of these
	Shared            bool // another feed has its fact too
}

// Merge yields the parts of several feeds in order of fact, and closes them. Those of one fact follow
// each other a feed at a time, so nothing is copied. It stops at the first error, or if yield returns false.
func Merge(feeds []*Feed, yield func(*Part) bool) (err error) {
	defer closeAll(feeds)
	heads := make([][]record.Record, len(feeds)) // the next part of each
	var waiting, meeting []int                   // the feed with the least fact last
	wait := func(feed int) {
		if heads[feed] == nil {
			err = cmp.Or(err, feeds[feed].err)
			return
		}
		r, at := &heads[feed][0], len(waiting)
		if waiting = append(waiting, feed); at > 0 {
			at, _ = slices.BinarySearchFunc(waiting[:at], r, func(other int, r *record.Record) int { return compareFacts(r, &heads[other][0]) })
			copy(waiting[at+1:], waiting[at:])
			waiting[at] = feed
		}
	}
	for i, f := range feeds {
		heads[i] = f.Next()
		wait(i)
	}
	var part Part
	var fact record.Record
	for first := true; len(waiting) > 0 && err == nil; first = false {
		least := &heads[waiting[len(waiting)-1]][0]
		part.NewThing, part.NewFact = first || least.Thing != fact.Thing, true
		fact.Thing, fact.Attribute, meeting = least.Thing, least.Attribute, meeting[:0]
		for n := len(waiting) - 1; n >= 0 && (len(meeting) == 0 || sameFact(&heads[waiting[n]][0], &fact)); n-- {
			meeting, waiting = append(meeting, waiting[n]), waiting[:n]
		}
		part.Shared = len(meeting) > 1
		for _, feed := range meeting {
			head := &heads[feed]
			for more := true; more; more = *head != nil && sameFact(&(*head)[0], &fact) {
				part.Records, part.Feed = *head, feed
				if !yield(&part) {
					return nil
				}
				*head, part.NewThing, part.NewFact = feeds[feed].Next(), false, false
			}
			wait(feed)
		}
	}
	return err
}

func compareFacts(a, b *record.Record) int {
	if order := strings.Compare(a.Thing, b.Thing); order != 0 {
		return order
	}
	return strings.Compare(a.Attribute, b.Attribute)
}
