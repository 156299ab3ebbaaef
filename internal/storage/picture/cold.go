package picture

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"entente/internal/least"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// cold is a fact's frozen claims, packed with no pointers, and what they add to each finding.
type cold struct {
	frost verdict.Frost // no less than each of them needs

	claims  []frozen // with some that have thawed
	chains  []int32  // by a hash of a source's name: one more than the place of its last claim
	molds   []mold
	moldIDs map[mold]int32

	// first is in the order of the fact's list. No other input among the claims before ranked precedes any of it.
	first  []int32
	ranked int

	left        int // the claims that have not thawed
	inputs      uint32
	sum         uint64               // of the inputs' hashes
	authorities map[uint32]*citation // by AuthorityIndex
}

// A frozen claim is first-hand and shareable, and has no weight.
type frozen struct {
	seq              uint64
	reading, mant    int64
	earliest, latest int32
	teller           uint32
	mold             int32
	next             int32 // in its chain
	confidence       uint8
	role             verdict.Role
	class            int8
	flags            verdict.Flags
}

// thawed is the role of a claim that is no longer frozen, and is no input's.
const thawed verdict.Role = 0

// A mold is the rest of a frozen claim, which most share with many others.
type mold struct {
	value record.Value // without its mantissa
	era   record.Era
	extra *run.Extra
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
	const moldBytes = 200
	return cap(c.claims)*int(unsafe.Sizeof(frozen{})) + 4*(len(c.chains)+cap(c.first)) + moldBytes*len(c.molds)
}

// chain returns where the chain begins that holds the sources with a record.SourceKey.
func (c *cold) chain(key uint64) *int32 {
	return &c.chains[key>>record.BootKeyBits&uint64(len(c.chains)-1)]
}

// grow makes room for n more claims.
func (c *cold) grow(n int) {
	if c.claims = slices.Grow(c.claims, n); c.chains == nil {
		c.moldIDs, c.authorities = map[mold]int32{}, map[uint32]*citation{}
	} else if len(c.claims)+n <= 2*len(c.chains) {
		return
	}
	c.chains = make([]int32, 1<<bits.Len(uint(len(c.claims)+n)/2))
	for i := range c.claims {
		c.link(i, record.TellerAt(c.claims[i].teller))
	}
}

func (c *cold) link(i int, t *record.Teller) {
	head := c.chain(t.SessionKey)
	c.claims[i].next, *head = *head, int32(i+1)
}

// add freezes a claim that has been weighed, and for which there is room.
func (c *cold) add(claim *run.Claim, in verdict.Input, hash uint64) {
	m := mold{claim.Value, claim.Stamp.Era, claim.Extra}
	m.value.Mant = 0
	id, known := c.moldIDs[m]
	if !known {
		own := detachedClaim(*claim)
		id, m.value.Text, m.extra = int32(len(c.molds)), own.Value.Text, own.Extra
		if c.molds = append(c.molds, m); m.extra == nil {
			c.moldIDs[m] = id
		}
	}
	t := claim.Teller
	c.claims = append(c.claims, frozen{
		claim.Seq, claim.Reading, claim.Value.Mant, claim.Stamp.Earliest, claim.Stamp.Latest, t.Index, id, 0, claim.Confidence, in.Role, in.Class, in.Flags,
	})
	c.link(len(c.claims)-1, t)
	if c.left++; in.Role.IsInput() {
		cited := c.authorities[t.AuthorityIndex]
		if cited == nil {
			cited = &citation{teller: t}
			c.authorities[t.AuthorityIndex] = cited
		}
		c.inputs, c.sum, cited.inputs = c.inputs+1, c.sum+hash, cited.inputs+1
	}
}

func (c *cold) unpack(i int32) (w weighed) {
	f := &c.claims[i]
	m := &c.molds[f.mold]
	w.Teller, w.Seq, w.Reading, w.Confidence = record.TellerAt(f.teller), f.seq, f.reading, f.confidence
	w.Value, w.Stamp, w.Extra = m.value, record.Stamp{Era: m.era, Earliest: f.earliest, Latest: f.latest}, m.extra
	w.Value.Mant, w.input = f.mant, verdict.Input{Role: f.role, Class: f.class, Flags: f.flags}
	w.detail = detail{hashInput(&w.Claim, &w.input, new(textHash).of(w.Value.Text)), billingOf(&w.input)}
	return w
}

// thaw moves to warm the claims of those sources with a record.SourceKey that wanted accepts.
func (c *cold) thaw(warm []run.Claim, key uint64, wanted func(*record.Teller) bool) []run.Claim {
	if c.left == 0 {
		return warm
	}
	for at := *c.chain(key); at > 0; at = c.claims[at-1].next {
		f := &c.claims[at-1]
		if f.role == thawed || !wanted(record.TellerAt(f.teller)) {
			continue
		}
		w := c.unpack(at - 1)
		if warm, f.role, c.left = append(warm, w.Claim), thawed, c.left-1; w.input.Role.IsInput() {
			c.inputs, c.sum = c.inputs-1, c.sum-w.hash
			c.authorities[w.Teller.AuthorityIndex].inputs--
		}
	}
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
		first := least.New(keep, c.compare)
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
	frost       verdict.Frost // nil if there are none
	inputs      uint32
	sum         uint64
	authorities []*record.Teller // one of each
	first       []weighed
}

func (r *remainder) clear() { *r = remainder{authorities: r.authorities[:0], first: r.first[:0]} }

// sumUp fills an empty remainder, with so many of the first inputs.
func (c *cold) sumUp(r *remainder, listed int) {
	if c.left == 0 {
		return
	}
	r.frost, r.inputs, r.sum = c.frost, c.inputs, c.sum
	for _, cited := range c.authorities {
		if cited.inputs > 0 {
			r.authorities = append(r.authorities, cited.teller)
		}
	}
	for _, i := range c.rank(listed) {
		r.first = append(r.first, c.unpack(i))
	}
}

// detachedClaim returns a claim that is no part of a page.
func detachedClaim(c run.Claim) run.Claim {
	if c.Value.Text = strings.Clone(c.Value.Text); c.Extra != nil {
		c.Extra = new(*c.Extra)
		for _, text := range [...]*string{&c.Extra.Bulletin, &c.Extra.Repeats, &c.Extra.Ruling, &c.Extra.Cites} {
			if *text = strings.Clone(*text); *text == c.Ref {
				c.Ref = *text
			}
		}
	}
	return c
}
