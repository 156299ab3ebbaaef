package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
)

// A Source is one enrolled source of one network.
type Source struct{ Network, Name string }

// RuleVersion numbers the rule of internal/model/verdict/README.md. It is part of every policy's
// version, so verdicts and summaries that were stored under another rule are made again.
const RuleVersion = 8

// A Basis is everything besides claims that a verdict depends on.
type Basis struct {
	Treaty *treaty.Treaty // in force; with none, no level is mapped
	// Earlier are the treaties that were in force before it, oldest first. They
	// give former members their last classes.
	Earlier []*treaty.Treaty
	// Own are those of them that bound only this network's side before it joined, and that the others do not count.
	Own []*treaty.Treaty
	// Revoked are the sources whose past counts for nothing. A retired source is not among them.
	Revoked []Source
	// Withheld are those of them that only their own network knows by name.
	Withheld []Source
	// Overdrawn are the networks that have signed more than the others will hold.
	// Which of their sources are revoked is then unknown, and is not read.
	Overdrawn []string
	// Forged are the networks whose earlier eras may hold a thief's records, in order.
	Forged []Forged
	// Overlaps are the times in which networks loaded one feed apart.
	Overlaps []Overlap
	// Kept are those of them that rest on home-only lists, and that only their own network knows.
	Kept []Overlap
	// Sharing says which kinds are partial here, or guarded. It changes no verdict, only what a read says of one.
	Sharing sharing.Marks
	// Partial has, for each other network, the kinds that answers list beside its import point.
	Partial map[string][]string
	Order   *timeline.Order
	// RuleVersion chooses among the rules that this program has. Zero stands for the newest.
	RuleVersion int
	Version     string // stands for all of the above, and for RuleVersion
}

// A Policy is a Basis made ready for judging. It is immutable, and safe for concurrent use.
type Policy struct {
	Basis

	terms    *terms           // of Treaty, or of one with no members
	past     []*terms         // of the earlier treaties that weighed reports otherwise
	distinct []*terms         // of each treaty that leaves other entries live than all before it
	history  []*treaty.Treaty // Earlier, and then that of terms
	networks []string         // every network that is or was a member
	revoked  map[Source]bool
	overlaps map[string][]Overlap // by series
	shared   *Policy
	abroad   *Policy
}

// NewPolicy returns a policy. It keeps the basis's lists, which must not change.
func NewPolicy(b Basis) *Policy {
	b.RuleVersion = cmp.Or(b.RuleVersion, RuleVersion)
	p := &Policy{Basis: b, revoked: map[Source]bool{}, overlaps: map[string][]Overlap{}}
	for _, o := range b.Overlaps {
		p.overlaps[o.Series] = append(p.overlaps[o.Series], o)
	}
	p.history = append(slices.Clone(b.Earlier), cmp.Or(b.Treaty, &treaty.Treaty{Grain: treaty.DefaultGrain}))
	for _, t := range p.history {
		for _, m := range t.Members {
			p.networks = append(p.networks, m.Name)
		}
	}
	slices.Sort(p.networks)
	p.networks = slices.Compact(p.networks)
	for _, s := range b.Revoked {
		if !slices.Contains(b.Overdrawn, s.Network) {
			p.revoked[s] = true
		}
	}
	p.terms = p.termsOf(len(b.Earlier))
	for place := range p.history {
		t := p.termsOf(place)
		if !t.weighsAs(p.terms) && !slices.ContainsFunc(p.past, t.weighsAs) {
			p.past = append(p.past, t)
		}
		if !slices.ContainsFunc(p.distinct, t.sameEntries) {
			p.distinct = append(p.distinct, t)
		}
	}
	if p.shared, p.abroad = p, p; len(b.Kept) > 0 {
		b.Overlaps, b.Kept = slices.DeleteFunc(slices.Clone(b.Overlaps), func(o Overlap) bool { return slices.Contains(p.Kept, o) }), nil
		p.abroad = NewPolicy(b)
		p.shared = p.abroad.shared
	} else if len(b.Withheld) > 0 {
		b.Revoked, b.Withheld = slices.DeleteFunc(slices.Clone(b.Revoked), func(s Source) bool { return slices.Contains(p.Withheld, s) }), nil
		p.shared = NewPolicy(b).shared
	} else if len(b.Own) > 0 {
		b.Earlier, b.Own = slices.DeleteFunc(slices.Clone(b.Earlier), func(t *treaty.Treaty) bool { return slices.Contains(p.Own, t) }), nil
		if common := NewPolicy(b); slices.Equal(p.networks, common.networks) && p.terms.weighsAs(common.terms) && p.weighsWithin(common) && common.weighsWithin(p) {
			p.shared = common
		}
	}
	return p
}

// weighsWithin reports whether each of a policy's treaties leaves the same entries live as one of another's does.
func (p *Policy) weighsWithin(q *Policy) bool {
	return !slices.ContainsFunc(p.distinct, func(t *terms) bool { return !slices.ContainsFunc(q.distinct, t.sameEntries) })
}

func (t *terms) sameEntries(u *terms) bool { return t.weighsAs(u) && t.Grain == u.Grain }

// Shared returns the policy as the other networks have it, for whatever they must be able to make again.
// It keeps its Own treaties only if they weighed reports in a way that no common one does.
func (p *Policy) Shared() *Policy { return p.shared }

// TreatiesThatWeigh returns how many treaties, from the first, it takes to find every live entry.
// Each later one weighs reports as one of those does.
func (p *Policy) TreatiesThatWeigh() int { return p.distinct[len(p.distinct)-1].place + 1 }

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

// Counts returns a teller's class, and whether its claims count whatever they say.
func (p *Policy) Counts(t *record.Teller) (class int8, ok bool) {
	s := p.terms.standing(t)
	return s.class(), s&(isUnmapped|isRevoked|isOverdrawn) == 0
}

// MayBeCredible reports whether a teller's claims count, and its class is credible for some attribute.
func (p *Policy) MayBeCredible(t *record.Teller) bool {
	class, counts := p.Counts(t)
	least := p.terms.Default.CredibleClass
	for _, rules := range p.terms.Rules {
		for i := range rules {
			least = min(least, rules[i].CredibleClass)
		}
	}
	return counts && int(class) >= least
}

// WithTreaty returns the policy as it would be with another treaty in force,
// after those of lower versions.
func (p *Policy) WithTreaty(t *treaty.Treaty, version string) *Policy {
	b := p.Basis
	b.Treaty, b.Version = t.Keeping(p.Treaty), version
	b.Earlier = slices.DeleteFunc(append(slices.Clone(p.Earlier), p.Treaty), func(e *treaty.Treaty) bool {
		return e == nil || e.Version >= t.Version
	})
	return NewPolicy(b)
}
