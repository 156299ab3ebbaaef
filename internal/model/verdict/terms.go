package verdict

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// terms are one treaty of a policy's history, with a class for every level that has one under it.
type terms struct {
	*treaty.Treaty
	policy  *Policy
	place   int // in the history
	classes map[level]int
	blocs   []uint16 // by standing.member, the member in whose blocs it weighs; the admitted share the first one's

	// standings remembers each teller's standing, by its Index. An entry that is
	// lost when two goroutines grow the table at once is worked out again.
	standings atomic.Pointer[keptStandings]
}

type level struct{ network, name string }

// termsOf gives a former member its last classes. A level that came later has its
// first, or it could answer no hazard and none of its reports would go cold.
func (p *Policy) termsOf(place int) *terms {
	t := &terms{Treaty: p.history[place], policy: p, place: place, classes: map[level]int{}}
	t.standings.Store(new(keptStandings))
	borrow := func(from *treaty.Treaty, m *treaty.Member) {
		for _, l := range m.Levels {
			if _, known := t.classes[level{m.Name, l.Name}]; !known {
				t.classes[level{m.Name, l.Name}] = t.classLike(from, l.Class)
			}
		}
	}
	for _, network := range p.networks {
		for _, earlier := range slices.Backward(p.history[:place+1]) {
			if m := earlier.Member(network); m != nil {
				borrow(earlier, m)
				break
			}
		}
	}
	for _, later := range p.history[place+1:] {
		for i := range later.Members {
			borrow(later, &later.Members[i])
		}
	}
	t.blocs = p.blocsAt(place)
	return t
}

// blocsAt goes by the same entry for each member as termsOf does.
func (p *Policy) blocsAt(place int) []uint16 {
	nearest := slices.Clone(p.history)
	slices.Reverse(nearest[:place+1])
	blocs, shared := make([]uint16, 1+len(p.networks)), uint16(0)
	for i, network := range p.networks {
		names := func(t *treaty.Treaty) bool { return t.Member(network) != nil }
		if blocs[i+1] = uint16(i + 1); nearest[slices.IndexFunc(nearest, names)].Member(network).Admitted {
			shared = cmp.Or(shared, blocs[i+1])
			blocs[i+1] = shared
		}
	}
	return blocs
}

// classLike returns the class with the name that another treaty gives one, or else with its place.
func (t *terms) classLike(other *treaty.Treaty, class int) int {
	if i := slices.IndexFunc(t.Classes, func(c treaty.Class) bool { return c.Name == other.Classes[class].Name }); i >= 0 {
		return i
	}
	return min(class, len(t.Classes)-1)
}

// weighsAs reports whether two terms differ in nothing that steps 4 to 8 read.
func (t *terms) weighsAs(u *terms) bool {
	settings := func(t *terms) []any {
		return []any{t.Classes, t.CredibleClass, t.CredibleConfidence, t.Default, t.Rules, t.Issuers}
	}
	return maps.Equal(t.classes, u.classes) && slices.Equal(t.blocs, u.blocs) && reflect.DeepEqual(settings(t), settings(u))
}

// A standing is what some terms make of a teller. It is zero only if not yet worked out.
type standing uint64

const (
	isKnown standing = 1 << (24 + iota)
	isRevoked
	isOverdrawn
	isUnmapped
	isImporter // its boot names a feed
	isLister   // and is one of listings

	isBarred standing = 1 << 31             // in an evaluation, of one claim; see barred
	anyClass standing = 0xffffffff_000000ff // and the boot's key
)

func (s standing) class() int8 { return int8(uint8(s)) }

// bootKey returns keyOfBoot. It spares a search for originals the names of most tellers, which are seldom in the cache.
func (s standing) bootKey() uint32 { return uint32(s >> 32) }

// member returns the teller's network's place among the policy's, from 1, or 0 for none.
func (s standing) member() uint16 { return uint16(s >> 8) }

// standings are those worked out so far, by the teller's Index.
type standings []atomic.Uint64

// keptStandings are good in one generation of tellers.
type keptStandings struct {
	standings
	generation uint32
}

// known is for tellers that the caller already holds.
func (t *terms) known() keptStandings {
	kept := *t.standings.Load()
	if now := record.Current().Number; kept.generation != now {
		return keptStandings{generation: now}
	}
	return kept
}

func (table standings) standing(t *record.Teller) standing {
	if int(t.Index) < len(table) {
		return standing(table[t.Index].Load())
	}
	return 0
}

// of gives each claim its teller's standing, if that is known, and its witness. It returns the bits
// that all the standings have, and that any has. In a loop this short, the cache misses overlap.
func (table standings) of(claims []Claim, standings []standing, witnesses []uint32) (all, some standing) {
	standings, witnesses, all = standings[:len(claims)], witnesses[:len(claims)], isKnown
	for i := range claims {
		teller := claims[i].Teller
		s := table.standing(teller)
		standings[i], witnesses[i], all, some = s, teller.Witness, all&s, some|s
	}
	return all, some
}

func (t *terms) standing(teller *record.Teller) standing {
	table := t.known()
	if s := table.standing(teller); s != 0 {
		return s
	}
	if int(teller.Index) >= len(table.standings) {
		table.standings = make(standings, 2*teller.Index+1024)
		t.standings.Store(new(table))
	}
	class, mapped := t.classes[level{teller.Network, teller.Level}]
	if !mapped {
		class = NoClass
	}
	s := isKnown | standing(1+slices.Index(t.policy.networks, teller.Network))<<8 | standing(uint8(class)) | when(!mapped, isUnmapped) |
		when(t.policy.revoked[Source{teller.Network, teller.Source}], isRevoked) |
		when(slices.Contains(t.policy.Overdrawn, teller.Network), isOverdrawn)
	_, lists, imports := record.FeedOf(teller)
	s |= when(imports, isImporter) | when(lists, isLister) | standing(keyOfBoot(teller.Source, teller.Boot))<<32
	table.standings[teller.Index].Store(uint64(s))
	return s
}

func when[T cmp.Ordered](condition bool, v T) (otherwise T) {
	if condition {
		return v
	}
	return otherwise
}

// recentRules spare most facts the search for their rule.
type recentRules struct {
	all [32]struct {
		terms           *terms
		kind, attribute string
		rule            *treaty.Rule
	}
	last int // the place of the one that was last asked for
}

func (rules *recentRules) of(t *terms, kind, attribute string) *treaty.Rule {
	rules.last = len(attribute)
	if kind != "" && attribute != "" {
		rules.last += 5*int(kind[0]) + int(attribute[0])
	}
	rules.last %= len(rules.all)
	r := &rules.all[rules.last]
	if r.terms != t || r.kind != kind || r.attribute != attribute {
		r.terms, r.kind, r.attribute, r.rule = t, kind, attribute, t.Rule(kind, attribute)
	}
	return r.rule
}
