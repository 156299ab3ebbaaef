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

// RuleVersion numbers the rule of docs/verdict.md. It is part of every policy's
// version. Release 0.1.0 had rule 1.
const RuleVersion = 1

// A Basis is everything besides claims that a verdict depends on.
type Basis struct {
	Treaty *treaty.Treaty // in force; with none, no level is mapped
	// Earlier are the treaties that were in force before it, oldest first. They
	// give former members their last classes.
	Earlier []*treaty.Treaty
	// Revoked are the sources whose past counts for nothing. A retired source is not among them.
	Revoked []Source
	// Overdrawn are the networks that have signed more than the others will hold.
	// Which of their sources are revoked is then unknown, and is not read.
	Overdrawn []string
	Order     *timeline.Order
	Version   string // stands for all of the above, and for RuleVersion
}

// A Policy is a Basis made ready for judging. It is immutable, and safe for concurrent use.
type Policy struct {
	Basis

	terms   *treaty.Treaty // Treaty, or one with no members
	revoked map[Source]bool

	// standings remembers each teller's standing, by its Index. An entry that is
	// lost when two goroutines grow the table at once is worked out again.
	standings atomic.Pointer[standings]
}

// NewPolicy returns a policy. It keeps the basis's lists, which must not change.
func NewPolicy(b Basis) *Policy {
	p := &Policy{Basis: b, terms: b.Treaty, revoked: map[Source]bool{}}
	if b.Treaty == nil {
		p.terms = &treaty.Treaty{Grain: treaty.DefaultGrain}
	}
	for _, s := range b.Revoked {
		if !slices.Contains(b.Overdrawn, s.Network) {
			p.revoked[s] = true
		}
	}
	p.standings.Store(new(standings))
	return p
}

// SameButTime reports whether two policies differ at most in their crossings.
func (p *Policy) SameButTime(q *Policy) bool {
	return reflect.DeepEqual(p.Treaty, q.Treaty) && reflect.DeepEqual(p.Earlier, q.Earlier) &&
		maps.Equal(p.revoked, q.revoked) && slices.Equal(p.Overdrawn, q.Overdrawn)
}

// Rule returns the rule for a fact, with which to read its values.
func (p *Policy) Rule(thing, attribute string) *treaty.Rule {
	return p.terms.Rule(record.KindOf(thing), attribute)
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

// WithTreaty returns the policy as it would be with another treaty in force,
// after those of lower versions.
func (p *Policy) WithTreaty(t *treaty.Treaty, version string) *Policy {
	b := p.Basis
	b.Treaty, b.Version = t, version
	b.Earlier = slices.DeleteFunc(append(slices.Clone(p.Earlier), p.Treaty), func(e *treaty.Treaty) bool {
		return e == nil || e.Version >= t.Version
	})
	return NewPolicy(b)
}
