package verdict

import (
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"entente/internal/record"
	"entente/internal/timeline"
	"entente/internal/treaty"
)

// A Source is one enrolled source of one network.
type Source struct{ Network, Name string }

// A Policy is everything besides claims that a verdict depends on. It is
// immutable, and safe for concurrent use.
type Policy struct {
	Treaty  *treaty.Treaty // nil before any
	Order   *timeline.Order
	Version string

	terms   *treaty.Treaty // Treaty, or one with no members
	revoked map[Source]bool

	// standings remembers each teller's standing, by its Index. An entry that is
	// lost when two goroutines grow the table at once is worked out again.
	standings atomic.Pointer[standings]
}

// NewPolicy returns a policy. With no treaty, no level is mapped.
func NewPolicy(t *treaty.Treaty, revoked []Source, order *timeline.Order, version string) *Policy {
	p := &Policy{Treaty: t, Order: order, Version: version, terms: t, revoked: map[Source]bool{}}
	if t == nil {
		p.terms = &treaty.Treaty{}
	}
	for _, s := range revoked {
		p.revoked[s] = true
	}
	p.standings.Store(new(standings))
	return p
}

// SameButTime reports whether two policies differ at most in their crossings.
func (p *Policy) SameButTime(q *Policy) bool {
	return reflect.DeepEqual(p.Treaty, q.Treaty) && maps.Equal(p.revoked, q.revoked)
}

// ClassName returns the name of an Input's class, or "" for NoClass.
func (p *Policy) ClassName(class int8) string {
	if class == NoClass {
		return ""
	}
	return p.terms.Classes[class].Name
}

// A standing is what the policy makes of a teller. It is zero only if not yet worked out.
type standing uint32

const isKnown standing = 1 << 24

func (s standing) class() int8 { return int8(uint8(s)) }

// member returns the teller's network's place in the treaty, from 1, or 0 for none.
func (s standing) member() uint8 { return uint8(s >> 8) }

// barred returns the role of a teller whose claims cannot count, or undecided.
func (s standing) barred() Role { return Role(s >> 16) }

// standings are those worked out so far, by the teller's Index.
type standings []atomic.Uint32

func (p *Policy) known() standings { return *p.standings.Load() }

func (table standings) standing(t *record.Teller) standing {
	if int(t.Index) < len(table) {
		return standing(table[t.Index].Load())
	}
	return 0
}

func (p *Policy) standing(t *record.Teller) standing {
	table := p.known()
	if s := table.standing(t); s != 0 {
		return s
	}
	if int(t.Index) >= len(table) {
		table = make(standings, 2*t.Index+1024)
		p.standings.Store(new(table))
	}
	class, mapped := p.terms.Member(t.Network).Class(t.Level)
	barred := undecided
	if !mapped {
		class, barred = NoClass, RoleUnmapped
	}
	if p.revoked[Source{t.Network, t.Source}] {
		barred = RoleRevoked
	}
	member := 1 + slices.IndexFunc(p.terms.Members, func(m treaty.Member) bool { return m.Name == t.Network })
	s := isKnown | standing(barred)<<16 | standing(member)<<8 | standing(uint8(class))
	table[t.Index].Store(uint32(s))
	return s
}

// WithTreaty returns the policy as it would be under another treaty.
func (p *Policy) WithTreaty(t *treaty.Treaty, version string) *Policy {
	return NewPolicy(t, slices.Collect(maps.Keys(p.revoked)), p.Order, version)
}
