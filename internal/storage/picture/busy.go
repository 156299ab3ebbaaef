package picture

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// A busy fact is kept in memory, with the sources whose claims are frozen set apart.
// Judging it then costs only its live claims, however long its history.
type busy struct {
	mu     sync.Mutex
	policy *verdict.Policy
	// What it holds: every claim up to a serial, of a generation.
	generation, serial, label uint64

	taken    map[uint64]int // how many claims of each recent row, by its birth
	warm     []run.Claim
	freezeAt int // the number of warm claims at which it is worth freezing more
	cold     cold

	// These belong to the crowd.
	used time.Time
	size int
}

// cold is a fact's frozen claims, and what they add to each finding.
type cold struct {
	frost    verdict.Frost // no less than each of them needs
	bySource map[string][]*frozen
	listed   []*frozen // the inputs, with some that have thawed; the first sorted are in order
	sorted   int

	claims      int
	inputs      uint32
	sum         uint64         // of the inputs' hashes
	authorities map[string]int // how many inputs each has
}

type frozen struct {
	run.Claim
	input verdict.Input
	detail
	thawed bool
}

func (f *frozen) listing() listing { return listing{f.billing, f.Stamp.Latest, f.Stamp.Era, f.hash, 0} }

func (c *cold) add(f *frozen) {
	c.bySource[f.Teller.Source], c.claims = append(c.bySource[f.Teller.Source], f), c.claims+1
	if f.input.Role.IsInput() {
		c.listed, c.inputs, c.sum = append(c.listed, f), c.inputs+1, c.sum+f.hash
		c.authorities[f.Teller.Authority]++
	}
}

// thaw makes a source's claims warm again.
func (f *busy) thaw(source string) {
	c := &f.cold
	for _, x := range c.bySource[source] {
		x.thawed, f.warm, c.claims = true, append(f.warm, x.Claim), c.claims-1
		if x.input.Role.IsInput() {
			c.inputs, c.sum = c.inputs-1, c.sum-x.hash
			if c.authorities[x.Teller.Authority]--; c.authorities[x.Teller.Authority] == 0 {
				delete(c.authorities, x.Teller.Authority)
			}
		}
	}
	delete(c.bySource, source)
}

func (f *busy) thawAll() {
	for source := range f.cold.bySource {
		f.thaw(source)
	}
	f.cold, f.freezeAt = cold{}, 0
}

// first returns at least the first n inputs of the list, in no order.
func (c *cold) first(n int) (some []*frozen) {
	for _, f := range c.listed[:c.sorted] {
		if len(some) == n {
			break
		}
		if !f.thawed {
			some = append(some, f)
		}
	}
	for _, f := range c.listed[c.sorted:] {
		if !f.thawed {
			some = append(some, f)
		}
	}
	return some
}

// take adds claims, of which it may hold some already.
func (f *busy) take(claims []run.Claim) {
	for i := range claims {
		f.thaw(claims[i].Teller.Source)
		if claims[i].Lineage == verdict.Repeat {
			f.thaw(verdict.RepeatedSource(&claims[i].Claim))
		}
	}
	f.warm = append(f.warm, claims...)
}

// takeRecent adds the claims of recent rows that it has not had.
func (f *busy) takeRecent(rows []run.Row) {
	taken := make(map[uint64]int, len(rows))
	for i := range rows {
		row := &rows[i]
		f.take(row.Claims[f.taken[row.Born]:])
		taken[row.Born] = len(row.Claims)
	}
	f.taken = taken
}

// freeze sets apart each source whose claims are all frozen, with home-only claims and without.
func (f *busy) freeze(b *bench) {
	const slack = 64
	f.warm = run.PruneClaims(f.warm)
	f.freezeAt = len(f.warm) + slack
	stays, marks := map[string]bool{}, make([]bool, len(f.warm))
	look := func() verdict.Frost {
		b.weigh(f.policy)
		frost := b.judge.Frost(b.claims, marks[:len(b.claims)])
		for i, c := range b.entry.Claims {
			if !marks[i] || c.HomeOnly {
				stays[c.Teller.Source] = true
			}
			if c.Lineage == verdict.Repeat {
				stays[verdict.RepeatedSource(&c.Claim)] = true
			}
		}
		return frost
	}
	var shareable verdict.Frost
	b.entry.Claims = append(b.entry.Claims[:0], f.warm...)
	if b.keepShareable(); len(b.entry.Claims) == 0 {
		return
	} else if len(b.entry.Claims) < len(f.warm) {
		shareable, b.entry.Claims = look(), append(b.entry.Claims[:0], f.warm...)
	}
	frost, c := look(), &f.cold
	if shareable != nil {
		maps.DeleteFunc(frost, func(cell verdict.FrostCell, _ int64) bool { _, both := shareable[cell]; return !both })
		for cell, ms := range frost {
			frost[cell] = min(ms, shareable[cell])
		}
	}
	if !frost.Covers(c.frost) {
		f.thawAll()
		f.freeze(b)
		return
	}
	if c.frost = frost; c.bySource == nil {
		c.bySource, c.authorities = map[string][]*frozen{}, map[string]int{}
	}
	f.warm = nil
	for i, claim := range b.entry.Claims {
		if stays[claim.Teller.Source] {
			f.warm = append(f.warm, claim)
		} else {
			c.add(&frozen{Claim: claim, input: b.inputs[i], detail: b.details[i]})
		}
	}
	if f.freezeAt = len(f.warm)*5/4 + slack; len(c.listed)-c.sorted > c.sorted/16 {
		c.listed = slices.DeleteFunc(c.listed, func(x *frozen) bool { return x.thawed })
		slices.SortFunc(c.listed, func(x, y *frozen) int { return x.listing().compare(y.listing()) })
		c.sorted = len(c.listed)
	}
}

// judge puts the fact on a bench, and calls use. If the frost has receded, it does so again with every claim.
func (f *busy) judge(b *bench, key run.Key, use func()) {
	for b.entry.Reset(key); ; f.thawAll() {
		if len(f.warm) >= f.freezeAt {
			f.freeze(b)
		}
		b.entry.Claims, b.cold, b.receded = append(b.entry.Claims[:0], f.warm...), &f.cold, false
		use()
		if b.cold = nil; !b.receded {
			return
		}
	}
}

// A crowd is a picture's busy facts, up to a number of bytes.
type crowd struct {
	mu          sync.Mutex
	facts       map[run.Key]*busy
	limit, size int
	swept       time.Time
}

// find returns the busy fact of a key, or nil. It admits one with so many claims if there is
// room, or room can be made of idle ones: replacing one in use would cost more than it saves.
func (c *crowd) find(key run.Key, claims int, admit bool) *busy {
	const claimBytes, idle = 280, time.Minute
	c.mu.Lock()
	defer c.mu.Unlock()
	f, size, now := c.facts[key], claims*claimBytes, time.Now()
	if c.size+size > c.limit && now.Sub(c.swept) > idle/16 {
		c.swept = now
		for key, other := range c.facts {
			if other != f && now.Sub(other.used) > idle {
				c.size -= other.size
				delete(c.facts, key)
			}
		}
	}
	if f == nil {
		if !admit || c.size+size > c.limit {
			return nil
		}
		f = new(busy)
		c.facts[run.Key{Thing: strings.Clone(key.Thing), Attribute: strings.Clone(key.Attribute), Fact: true}] = f
	}
	if c.size, f.size, f.used = c.size+size-f.size, size, now; c.size > 2*c.limit {
		c.size -= size
		delete(c.facts, key)
	}
	return f
}

// busy returns the busy fact of a key, or nil. While a summary stands there is none, as a row replaces claims.
func (p *partition) busy(s *snapshot, key run.Key, policy *verdict.Policy, admit bool) *busy {
	claims := s.size(key)
	if claims < p.picture.BusyClaims || len(s.overlays) > 0 || policy != p.picture.Policy() {
		return nil
	}
	return p.picture.crowd.find(key, claims, admit)
}

// seat puts a fact of a snapshot on a bench and calls use, perhaps twice. With a nil f that is the
// whole fact. It returns the label of the claims that use saw, which may be more than the snapshot's.
func (f *busy) seat(b *bench, s *snapshot, key run.Key, policy *verdict.Policy, use func()) (label uint64, _ error) {
	if f == nil {
		_, err := s.gather(&b.entry, key)
		if err == nil {
			use()
		}
		return b.entry.Label, err
	}
	for {
		f.mu.Lock()
		generation, serial := f.generation, f.serial
		f.mu.Unlock()
		if generation > s.generation {
			return 0, errReset
		} else if generation < s.generation {
			serial = 0
		}
		// The disk is read with no lock held.
		if err := s.gatherSince(&b.entry, key, serial); err != nil {
			return 0, err
		}
		f.mu.Lock()
		if f.generation != generation {
			f.mu.Unlock()
			continue
		}
		defer f.mu.Unlock()
		if generation < s.generation {
			f.generation, f.serial, f.taken, f.warm, f.cold, f.freezeAt = s.generation, 0, nil, nil, cold{}, 0
		}
		if f.policy != policy {
			f.policy = policy
			f.thawAll()
		}
		if s.serial >= f.serial {
			f.serial, f.label = s.serial, s.label(key)
			f.take(b.entry.Claims)
			f.takeRecent(s.rowsAt(key))
		}
		f.judge(b, key, use)
		return f.label, nil
	}
}
