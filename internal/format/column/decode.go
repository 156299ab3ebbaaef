package column

import (
	"fmt"
	"slices"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/model/record"
)

// A decoder reads one body at a time. It turns a page into cells, in the
// encoder's passes, and then the cells into records.
type decoder struct {
	head
	reader
	network string
	body    []byte // the pages that are left
	plain   int    // the Sizes of the records so far

	// Each page starts these afresh.
	mask       stream
	attributes []string
	words      []record.Value
	facts      []fact
	cells      []cell

	interned []*record.Teller // each of the head's tellers, or none
	voices   []voice          // one for each session
	names    []byte
	touched  uint8 // see touch
	cast     []int32
	contexts []stream
	memory   memory
	run      []record.Record // of one thing
	extras   []record.Extra  // allocated ahead
}

var decoders freelist.List[decoder]

func (d *decoder) giveBack() {
	// Records are full of pointers, which every collection would follow.
	if cap(d.run) > MaxRecords/4 {
		d.run = nil
	}
	d.body = nil
	decoders.GiveBack(d)
}

// begin reads the head of a body of n records.
func (d *decoder) begin(network string, body []byte, n int) error {
	d.network, d.plain, d.budget, d.err, d.interned = network, 0, MaxPlain, nil, d.interned[:0]
	var section []byte
	section, d.body = d.section(body)
	d.open(section, headStreams, 0)
	d.readHead(&d.reader, n)
	if d.close(); d.err != nil {
		return fmt.Errorf("%w: head: %w", ErrMalformed, d.err)
	}
	d.voices = resize(d.voices, len(d.sessions))
	clear(d.voices)
	return nil
}

// nextPage returns the section of page n, which follows the last one.
func (d *decoder) nextPage(n int) (section []byte) {
	if section, d.body = d.section(d.body); n == len(d.pages)-1 && len(d.body) > 0 {
		d.fail(errLeftOver)
	}
	return section
}

func (d *decoder) pageError(n int) error {
	return fmt.Errorf("%w: page %d: %w", ErrMalformed, n, d.err)
}

func decodeColumns(network string, body []byte, n int, only selection, reached func(string) bool, yield func([]record.Record) bool) error {
	d := decoders.Take()
	defer d.giveBack()
	if err := d.begin(network, body, n); err != nil {
		return err
	}
	if only.things == nil {
		d.internAll()
	}
	for i, more := 0, true; i < len(d.pages) && more; i++ {
		section := d.nextPage(i)
		behind := reached != nil && i+1 < len(d.pages) && reached(d.pages[i+1].thing)
		if !behind && d.selects(i, only.things) && d.readCells(i, section) {
			more = d.yieldThings(only, yield)
		}
		if d.err != nil {
			return d.pageError(i)
		}
	}
	return nil
}

// selects reports whether page n may hold a selected thing.
func (d *decoder) selects(n int, only []string) bool {
	i, _ := slices.BinarySearch(only, d.pages[n].thing)
	return only == nil || i < len(only) && (n+1 == len(d.pages) || only[i] < d.pages[n+1].thing)
}

// readCells fills the facts and cells from page n, and reports whether all went well.
func (d *decoder) readCells(n int, section []byte) bool {
	entry := d.pages[n]
	d.open(section, pageStreams, entry.records)
	d.mask, d.cells = contextMask(entry.records), resize(d.cells, entry.records+runAhead)[:0]
	d.attributes, d.words, d.facts = d.attributes[:0], d.words[:0], d.facts[:0]
	thing := entry.thing
	for d.group(thing, entry.records); len(d.cells) < entry.records && d.err == nil; d.group(thing, entry.records) {
		thing = d.text(pageThing, thing)
	}
	if n+1 < len(d.pages) && thing >= d.pages[n+1].thing {
		d.fail(errOrder)
	}
	if d.err != nil {
		return false
	}
	d.points()
	d.stamps()
	start := 0
	for i := range d.facts {
		d.values(&d.facts[i], d.cells[start:d.facts[i].end])
		start = d.facts[i].end
	}
	d.overrun()
	return d.err == nil
}

// group reads the outline of the next few facts of a thing, in a page of so many records.
func (d *decoder) group(thing string, records int) {
	facts := d.count(pageFacts, groupFacts-1) + 1
	size := d.count(pageCast, min(len(d.sessions), records-len(d.cells))-1) + 1
	d.cast, d.contexts = resize(d.cast, size), resize(d.contexts, size)
	if d.err != nil || !d.holds(pageCastGap, size) || !d.readCast() {
		return
	}
	for ; facts > 0 && d.err == nil; facts-- {
		d.outline(thing, records)
	}
}

// readCast fills the cast, and the contexts of its first fact. It reports whether all went well.
func (d *decoder) readCast() bool {
	cast, contexts := d.cast, d.contexts[:len(d.cast)]
	next, sessions, context := uint64(0), uint64(len(d.sessions)), firstCountContext(len(cast))
	for i := range cast {
		gap, raw := untoken(d.quickByte(pageCastGap), gapShift(sessions-next, len(cast)-i))
		if gap |= d.quickBits(raw); gap >= sessions-next {
			d.fail(errRange)
			return false
		}
		cast[i], contexts[i], next = int32(next+gap), context, next+gap+1
	}
	return true
}

// runAhead is how many cells readRuns fills for every run, whatever its length,
// to spare most runs a loop whose end cannot be predicted.
const runAhead = 4

func (d *decoder) outline(thing string, records int) {
	index := d.count(pageAttribute, len(d.attributes))
	if index == 0 {
		d.attributes = append(d.attributes, d.text(pageText, ""))
		index = len(d.attributes)
	}
	scale := d.count(pageScale, 2*record.MaxExp+1)
	f := fact{thing, d.attributes[index-1], len(d.cells), int16(unzigzag(uint64(scale - 1))), scale > 0}
	if len(d.facts) > 0 {
		if before := &d.facts[len(d.facts)-1]; thing < before.thing || thing == before.thing && f.attribute <= before.attribute {
			d.fail(errOrder)
		}
	}
	f.end = d.readRuns(f.end, records)
	if f.end == len(d.cells) {
		d.fail(errShort)
	}
	d.charge((f.end - len(d.cells)) * (fixedSize + len(thing) + len(f.attribute)))
	d.cells, d.facts = d.cells[:f.end], append(d.facts, f)
}

// readRuns gives each of the cast its cells of one fact, from some place on. It returns where they end.
func (d *decoder) readRuns(at, records int) int {
	contexts := d.contexts[:len(d.cast)]
	for member, session := range d.cast {
		s := pageCount + contexts[member]&d.mask
		length, ok := d.smallCount(s, records-at)
		if !ok {
			length = d.count(s, records-at)
		}
		contexts[member] = nextCountContext(length)
		run, left := (*[runAhead]cell)(d.cells[at:at+runAhead]), int32(length)
		run[0].session, run[1].session, run[2].session, run[3].session = session, session, session, session
		run[0].left, run[1].left, run[2].left, run[3].left = left, left-1, left-2, left-3
		if length > runAhead {
			rest := d.cells[at+runAhead : at+length]
			for i := range rest {
				rest[i].session, rest[i].left = session, int32(len(rest)-i)
			}
		}
		at += length
	}
	return at
}

func (d *decoder) charge(bytes int) {
	if d.plain += bytes; d.plain > MaxPlain {
		d.fail(errTooLarge)
	}
}
