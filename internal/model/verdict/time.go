package verdict

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// The bounds, in milliseconds, of a stamp that has none on that side.
const (
	noEarliest = math.MinInt64
	noLatest   = math.MaxInt64
)

// A span is a stamp in milliseconds, in an era of the fact in hand.
type span struct {
	earliest, latest int64 // or noEarliest and noLatest
	era              int32 // a place: see eras
}

// roundDown returns the last multiple of a grain that is no later than a lower bound.
func roundDown(ms, grain int64) int64 {
	rest := ms % grain
	rounded := ms - rest - grain&(rest>>63)
	if ms == noEarliest { // as good as random, so this is a move and no branch
		rounded = ms
	}
	return rounded
}

func roundUp(ms, grain int64) int64 {
	if ms == noLatest {
		return ms
	}
	return -roundDown(-ms, grain)
}

// eras numbers the eras that a Judge has met under one policy, and gives those
// of the fact in hand a place each, from 0.
type eras struct {
	order  *timeline.Order
	all    []era
	byKey  map[timeline.EraKey]int32
	here   []int32   // by place, an index into all
	recent [64]int32 // an index into all, by the low bits of the era; perhaps a wrong one
	pairs  []pair    // the relations last asked for, with room for all if they are few
	two    [2]pair   // from each place to the other, if the fact has two
	asked  []int32   // see toFloors
}

type pair struct {
	from, to  int32 // indexes into all; equal in an empty entry
	relation  *timeline.Relation
	ms, floor int64 // the last question, and its answer
}

type era struct {
	timeline.EraKey
	home   timeline.Home
	capMS  int64
	zeroMS int64  // see zeroOf
	place  int32  // or nowhere
	member uint16 // see standing.member
}

const nowhere = -1

func (e *eras) reset(order *timeline.Order) {
	// The first entry is no era: it is what an unused hint leads to.
	*e = eras{order: order, all: make([]era, 1), byKey: map[timeline.EraKey]int32{}}
}

// nextFact takes back every place.
func (e *eras) nextFact() {
	for _, i := range e.here {
		e.all[i].place = nowhere
	}
	e.here = e.here[:0]
}

// placed is told when every era of the fact has its place.
func (e *eras) placed() {
	if two := &e.two; len(e.here) == 2 && (two[0].from != e.here[0] || two[0].to != e.here[1]) {
		two[0] = *e.pair(0, 1)
		two[1] = *e.pair(1, 0)
	}
}

func (e *eras) hint(c *Claim, member uint16) *int32 {
	return &e.recent[(uint64(c.Stamp.Era)+7*uint64(member))%uint64(len(e.recent))]
}

// place returns a claim's era, with a place. It is valid until the next call.
func (e *eras) place(c *Claim, member uint16) *era {
	hint := e.hint(c, member)
	if known := &e.all[*hint]; known.Era != c.Stamp.Era || known.member != member || member == 0 {
		*hint = e.index(timeline.EraKey{Network: c.Teller.Network, Era: c.Stamp.Era}, member)
	}
	known := &e.all[*hint]
	if known.place == nowhere {
		known.place, e.here = int32(len(e.here)), append(e.here, *hint)
	}
	return known
}

func (e *eras) index(key timeline.EraKey, member uint16) int32 {
	i, ok := e.byKey[key]
	if !ok {
		capMS, capped := e.order.Cap(key)
		if !capped {
			capMS = noLatest
		}
		i = int32(len(e.all))
		e.all, e.byKey[key] = append(e.all, era{key, e.order.Home(key), capMS, e.zeroOf(key), nowhere, member}), i
	}
	return i
}

func (e *eras) at(place int32) *era { return &e.all[e.here[place]] }

const tickMS = int64(record.Tick / time.Millisecond)

// bounds returns a stamp of this era in milliseconds.
func (e *era) bounds(from, to int32) (earliest, latest int64) {
	earliest, latest = min(int64(from)*tickMS, e.capMS), min(int64(to)*tickMS, e.capMS)
	if !(record.Stamp{Earliest: from}).Bounded() {
		earliest = noEarliest
	}
	if to == record.NoLatest {
		latest = noLatest
	}
	if from > to {
		return noEarliest, noLatest
	}
	return earliest, latest
}

// floor returns the least that one era can have read when another read ms. Both are places.
func (e *eras) floor(from int32, ms int64, to int32) int64 {
	switch {
	case from == to || ms == noEarliest:
		return ms
	case len(e.here) == 2:
		return e.two[from].at(ms)
	}
	if a, b := e.at(from), e.at(to); a.member == b.member && a.member != 0 {
		least, related := a.home.Floor(ms, b.home)
		return either(related, least, noEarliest)
	}
	return e.pair(from, to).at(ms)
}

// pair takes two places. What it returns is valid until the next call.
func (e *eras) pair(from, to int32) *pair {
	from, to = e.here[from], e.here[to]
	const mostBits = 16
	side := bits.Len(uint(len(e.all)))
	if size := 1 << min(2*side, mostBits); len(e.pairs) < size {
		e.pairs = make([]pair, size)
	}
	p := &e.pairs[int(from<<side+from+to)&(len(e.pairs)-1)]
	if p.from != from || p.to != to {
		*p = pair{from, to, e.order.Relation(e.all[from].EraKey, e.all[to].EraKey), noEarliest, noEarliest}
	}
	return p
}

func (p *pair) at(ms int64) int64 {
	if p.ms != ms {
		p.ask(ms)
	}
	return p.floor
}

func (p *pair) ask(ms int64) {
	if p.ms, p.floor = ms, noEarliest; ms != noEarliest {
		if least, related := p.relation.Floor(ms); related {
			p.floor = least
		}
	}
}

// lostSince returns the most that an era's network may have lost since the era read ms.
func (e *eras) lostSince(era int32, ms int64) int64 { return e.order.LostSince(e.at(era).EraKey, ms) }

// lead returns by how many milliseconds y is provably later than x, or 0.
func (e *eras) lead(y, x *span) int64 { return past(e.floor(y.era, y.earliest, x.era), x) }

// past returns by how much floor is after a claim's latest bound, or 0.
func past(floor int64, x *span) int64 {
	return max(floor, x.latest) - x.latest
}

// anchorsPerNetwork bounds the eras that speak for a set, so that a fact whose
// claims lie in thousands of eras does not compare each with each.
const anchorsPerNetwork = 4

// A horizon stands for a set of claims in the question "by how much is some
// member provably later than x?". Floor is monotonic, so it needs only the
// greatest earliest bound in each era. Add every member before calling lead, which remembers its answers.
type horizon struct {
	marks   []mark  // by place
	anchors []int32 // the eras that have members; cut down to the anchors when first asked
	touched []int32 // the eras whose marks are not zero
	trimmed bool
}

type mark struct {
	newest, floor int64
	held, asked   bool // whether newest and floor are set
}

func (h *horizon) reset() {
	for _, era := range h.touched {
		h.marks[era] = mark{}
	}
	h.anchors, h.touched, h.trimmed = h.anchors[:0], h.touched[:0], false
}

func (h *horizon) mark(era int32) *mark {
	if int(era) >= len(h.marks) {
		h.marks = append(h.marks, make([]mark, int(era)+1-len(h.marks))...)
	}
	return &h.marks[era]
}

func (h *horizon) add(era int32, earliest int64) {
	if earliest == noEarliest {
		return
	}
	m := h.mark(era)
	if m.held {
		m.newest = max(m.newest, earliest)
		return
	}
	m.held, m.newest, h.trimmed = true, earliest, false
	h.anchors, h.touched = append(h.anchors, era), append(h.touched, era)
}

// lead returns by how many milliseconds the set is provably later than x, or 0.
func (h *horizon) lead(e *eras, x *span) int64 {
	if int(x.era) < len(h.marks) && h.marks[x.era].asked {
		return past(h.marks[x.era].floor, x)
	}
	return past(h.ask(e, x.era), x)
}

// ask works out the least that an era can have read when the set was complete.
func (h *horizon) ask(e *eras, era int32) int64 {
	anchors := h.anchorsOf(e)
	m := h.mark(era)
	if !m.held && !m.asked {
		h.touched = append(h.touched, era)
	}
	m.asked, m.floor = true, either(m.held, m.newest, noEarliest)
	for _, from := range anchors {
		m.floor = max(m.floor, e.floor(from, h.marks[from].newest, era))
	}
	return m.floor
}

// anchorsOf returns the eras that speak for the set.
func (h *horizon) anchorsOf(e *eras) []int32 {
	if len(h.anchors) <= anchorsPerNetwork || h.trimmed {
		return h.anchors
	}
	slices.SortFunc(h.anchors, func(a, b int32) int {
		return cmp.Or(strings.Compare(e.at(a).Network, e.at(b).Network), cmp.Compare(e.at(b).Era, e.at(a).Era))
	})
	kept := h.anchors[:0]
	for _, era := range h.anchors {
		if n := len(kept) - anchorsPerNetwork; n < 0 || e.at(kept[n]).Network != e.at(era).Network {
			kept = append(kept, era)
		}
	}
	h.anchors, h.trimmed = kept, true
	return kept
}

// anchors returns the anchors of a row, which has a set's greatest earliest bound
// in each era of the fact. They last until the fact's horizon is next used.
func (f *fact) anchors(row []int64) []int32 {
	f.later.reset()
	for era, ms := range row {
		f.later.add(int32(era), ms)
	}
	return f.later.anchorsOf(&f.eras)
}

// toFloors leaves in each of some rows the least that each era can have read when its set
// was complete. It is a horizon for a set that nearly every claim will ask about.
// At home, an era speaks only to itself and the earlier ones of its network. Otherwise
// only the eras of live entries get their floors, since no other entry has a note to ask with.
func (f *fact) toFloors(rows []int64, atHome bool) {
	switch e := &f.eras; {
	case len(e.here) <= 1:
	case len(e.here) == 2 && !atHome:
		for at := len(rows) - 2; at >= 0; at -= 2 {
			row := (*[2]int64)(rows[at:])
			row[0], row[1] = max(row[0], e.two[1].at(row[1])), max(row[1], e.two[0].at(row[0]))
		}
	default:
		f.findAsked(atHome)
		for ; len(rows) > 0; rows = rows[len(e.here):] {
			f.spread(rows[:len(e.here)], atHome)
		}
	}
}

func (f *fact) findAsked(all bool) {
	e := &f.eras
	resize(&e.asked, len(e.here))
	for place := range int32(len(e.here)) {
		e.asked[place] = int32(either(all, int64(place), nowhere))
	}
	for k := 0; k < len(f.live) && !all; k++ {
		place := f.entries[f.live[k]].era
		e.asked[place] = place
	}
	e.asked = slices.DeleteFunc(e.asked, func(place int32) bool { return place == nowhere })
}

func (f *fact) spread(row []int64, atHome bool) {
	e := &f.eras
	for _, from := range f.anchors(row) {
		newest, speaker := f.later.marks[from].newest, e.at(from)
		for _, to := range e.asked {
			if !atHome || speaker.member == e.at(to).member && speaker.Era > e.at(to).Era {
				row[to] = max(row[to], e.floor(from, newest, to))
			}
		}
	}
}

// onePerNetwork spots the usual fact, which lies in one era, or in one of each of two networks.
func (e *eras) onePerNetwork() bool {
	return len(e.here) == 1 || len(e.here) == 2 && e.at(0).member != e.at(1).member
}
