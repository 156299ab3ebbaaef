package picture

import (
	"maps"
	"slices"
	"strings"
	"unsafe"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// cold is a fact's frozen claims, packed with no pointers, and what they add to each finding.
type cold struct {
	frost verdict.Frost // what they need

	claims  []frozen // with some that have thawed
	molds   []mold
	moldIDs map[mold]int32
	extras  []byte
	ties    tieIndex

	// first is in the order of the fact's list. No other input among the claims before ranked precedes any of it.
	first  []int32
	ranked int

	left int // the claims that have not thawed
	sums
	authorities map[uint32]*citation // by AuthorityIndex
}

// sums are what some inputs add to a finding.
type sums struct {
	inputs, echoes uint32 // echoes are the repeats among them
	sum, echoSum   uint64 // of their hashes, and of what is no news in those
}

// add takes an input in, or for a sign of -1 out.
func (s *sums) add(lineage verdict.Lineage, role verdict.Role, hash uint64, sign int) {
	s.inputs, s.sum, s.echoSum = s.inputs+uint32(sign), s.sum+uint64(sign)*hash, s.echoSum+uint64(sign)*noNews(lineage, role, hash)
	if lineage == verdict.Repeat {
		s.echoes += uint32(sign)
	}
}

// A frozen claim is shareable, and has no weight.
type frozen struct {
	seq              uint64
	reading, mant    int64
	earliest, latest int32
	teller           uint32
	mold             int32
	extra            uint32 // one more than its place among the extras, or 0
	confidence       uint8
	role             verdict.Role
	class            int8
	flags            verdict.Flags
}

// thawed is the role of a claim that is no longer frozen, and is no input's.
const thawed verdict.Role = 0

// A mold is the rest of a frozen claim, which most share with many others.
type mold struct {
	value   record.Value // without its mantissa
	era     record.Era
	lineage verdict.Lineage
}

// A citation counts the inputs of one authority, and has a teller of it.
type citation struct {
	teller *record.Teller
	inputs int
}

// A weighed claim is an input, with the part that it played.
type weighed struct {
	run.Claim
	input verdict.Input
	detail
}

func (c *cold) bytes() int {
	const moldBytes = 160
	return cap(c.claims)*int(unsafe.Sizeof(frozen{})) + cap(c.extras) + c.ties.bytes() + 4*cap(c.first) + moldBytes*len(c.molds)
}

// grow makes room for n more claims.
func (c *cold) grow(n int) {
	if c.claims = slices.Grow(c.claims, n); c.frost == nil {
		c.frost, c.moldIDs, c.authorities = verdict.Frost{}, map[mold]int32{}, map[uint32]*citation{}
	}
	c.ties.grow(n)
}

// add freezes a claim that has been weighed, and for which there is room.
func (c *cold) add(claim *run.Claim, in verdict.Input, hash uint64) {
	m := mold{claim.Value, claim.Stamp.Era, claim.Lineage}
	m.value.Mant = 0
	id, known := c.moldIDs[m]
	if !known {
		id, m.value.Text = int32(len(c.molds)), strings.Clone(m.value.Text)
		c.molds, c.moldIDs[m] = append(c.molds, m), id
	}
	t, extra := claim.Teller, uint32(0)
	if claim.Extra != nil {
		extra, c.extras = uint32(len(c.extras)+1), claim.Extra.Pack(c.extras)
	}
	for _, tie := range verdict.TiesOf(&claim.Claim).Has {
		c.ties.add(tie, int32(len(c.claims)))
	}
	c.claims = append(c.claims, frozen{
		claim.Seq, claim.Reading, claim.Value.Mant, claim.Stamp.Earliest, claim.Stamp.Latest, t.Index, id, extra, claim.Confidence, in.Role, in.Class, in.Flags,
	})
	if c.left++; in.Role.IsInput() {
		cited := c.authorities[t.AuthorityIndex]
		if cited == nil {
			cited = &citation{teller: t}
			c.authorities[t.AuthorityIndex] = cited
		}
		c.sums.add(claim.Lineage, in.Role, hash, +1)
		cited.inputs++
	}
}

func (c *cold) unpack(i int32) (w weighed) {
	f := &c.claims[i]
	m := &c.molds[f.mold]
	w.Teller, w.Seq, w.Reading, w.Confidence, w.Lineage = record.TellerAt(f.teller), f.seq, f.reading, f.confidence, m.lineage
	w.Value, w.Stamp = m.value, record.Stamp{Era: m.era, Earliest: f.earliest, Latest: f.latest}
	w.Value.Mant, w.input = f.mant, verdict.Input{Role: f.role, Class: f.class, Flags: f.flags}
	if f.extra > 0 {
		w.UnpackExtra(c.extras[f.extra-1:])
	}
	w.detail = detail{hashInput(&w.Claim, &w.input, new(textHash).of(w.Value.Text)), billingOf(&w.input)}
	return w
}

// thaw moves to warm the claims that have a tie.
func (c *cold) thaw(warm []run.Claim, tie verdict.Tie) []run.Claim {
	c.ties.remove(tie, func(i int32) {
		if c.claims[i].role == thawed {
			return
		}
		w := c.unpack(i)
		if warm, c.claims[i].role, c.left = append(warm, w.Claim), thawed, c.left-1; w.input.Role.IsInput() {
			c.sums.add(w.Lineage, w.input.Role, w.hash, -1)
			c.authorities[w.Teller.AuthorityIndex].inputs--
		}
	})
	return warm
}

// compare is listing.compare, and hashes only those that tie.
func (c *cold) compare(i, k int32) int {
	listingAt := func(at int32) listing {
		f := &c.claims[at]
		return listing{billing: billingOf(&verdict.Input{Role: f.role, Flags: f.flags}), latest: f.latest, era: c.molds[f.mold].era}
	}
	x, y := listingAt(i), listingAt(k)
	if x == y {
		x.hash, y.hash = c.unpack(i).hash, c.unpack(k).hash
	}
	return x.compare(y)
}

// rank returns the first n inputs of the list, or all. It looks at every claim only when many of those have thawed.
func (c *cold) rank(n int) []int32 {
	if n = min(n, int(c.inputs)); n == 0 {
		return nil
	}
	c.first = slices.DeleteFunc(c.first, func(i int32) bool { return c.claims[i].role == thawed })
	keep := len(c.first)
	if keep < n {
		keep, c.first, c.ranked = n+n/2+len(c.claims)/64, nil, 0
	}
	if c.ranked < len(c.claims) {
		first := topn.New(keep, c.compare)
		for _, i := range c.first {
			first.Add(i)
		}
		for i := len(c.claims) - 1; i >= c.ranked; i-- {
			if c.claims[i].role.IsInput() {
				first.Add(int32(i))
			}
		}
		c.first, c.ranked = first.Sorted(), len(c.claims)
	}
	return c.first[:n]
}

// A remainder is what frozen claims add to one finding.
type remainder struct {
	frost verdict.Frost // nil if there are none
	sums
	authorities []*record.Teller // one of each
	first       []weighed
}

func (r *remainder) clear() { *r = remainder{authorities: r.authorities[:0], first: r.first[:0]} }

// sumUp fills an empty remainder, with so many of the first inputs.
func (c *cold) sumUp(r *remainder, listed int) {
	if c.left == 0 {
		return
	}
	r.frost, r.sums = maps.Clone(c.frost), c.sums
	for _, cited := range c.authorities {
		if cited.inputs > 0 {
			r.authorities = append(r.authorities, cited.teller)
		}
	}
	for _, i := range c.rank(listed) {
		r.first = append(r.first, c.unpack(i))
	}
}
