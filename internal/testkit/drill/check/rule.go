package check

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A rule is what a treaty says of one fact.
type rule struct {
	*treaty.Rule
	exact map[record.Value]*big.Rat
}

func (m *Model) ruleFor(thing, attribute string) rule {
	kind, _, hasKind := strings.Cut(thing, "/")
	rules, r := m.Treaty.Rules[attribute], rule{&m.Treaty.Default, map[record.Value]*big.Rat{}}
	if i := slices.IndexFunc(rules, func(r treaty.Rule) bool { return hasKind && slices.Contains(r.Kinds, kind) }); i >= 0 {
		r.Rule = &rules[i]
	} else if i := slices.IndexFunc(rules, func(r treaty.Rule) bool { return len(r.Kinds) == 0 }); i >= 0 {
		r.Rule = &rules[i]
	}
	return r
}

func (r rule) number(v record.Value) *big.Rat {
	if r.exact[v] == nil {
		r.exact[v], _ = new(big.Rat).SetString(fmt.Sprintf("%de%d", v.Mant, v.Exp))
	}
	return r.exact[v]
}

// graver is negative if a is the more cautious of two numbers.
func (r rule) graver(a, b record.Value) int {
	if r.LowIsCautious {
		return r.number(a).Cmp(r.number(b))
	}
	return r.number(b).Cmp(r.number(a))
}

// saysWorse reports whether a claim's value is graver than another's. Null lies between the warnings and the clear values.
func (r rule) saysWorse(x, y *claim) bool {
	if withdrawn(x) || withdrawn(y) {
		return r.warning(x.value) || !withdrawn(y) && !r.warning(y.value)
	}
	return r.caution(x.value, y.value) < 0
}

func (r rule) hazard(v record.Value) bool {
	return slices.Contains(r.Hazards, v) || v.Kind == record.Number && r.HazardAt != nil && r.graver(v, *r.HazardAt) <= 0
}

func (r rule) isNumber(v record.Value) bool {
	return v.Kind == record.Number && (r.hazard(v) || !r.Worded && (r.Type == "" || r.Numeric) && r.Misfit(v) == nil)
}

func (r rule) unlisted(v record.Value) bool {
	return v.Kind != record.Withdrawn && !r.hazard(v) && !r.isNumber(v) && !slices.Contains(r.Clear, v)
}

func (r rule) takesAnyValue() bool {
	return r.Type == "" && !r.Numeric && !r.Worded && len(r.Values) == 0 && len(r.Hazards) > 0
}

func (r rule) lists(c *claim) bool { return r.hazard(c.value) || slices.Contains(r.Clear, c.value) }

// restricts reports whether x is more cautious than v, and does not agree with it, on an attribute that is graded.
func (r rule) restricts(x, v record.Value) bool {
	return r.graded() && x.Kind != record.Withdrawn && v.Kind != record.Withdrawn && r.caution(x, v) < 0 && !r.agrees(x, v)
}

func (r rule) graded() bool { return len(r.Hazards) > 0 || r.HazardAt != nil || r.Numeric }

func (r rule) warning(v record.Value) bool { return r.hazard(v) || r.unlisted(v) }

func (r rule) clear(v record.Value) bool { return v.Kind != record.Withdrawn && !r.warning(v) }

// caution is negative if a is more cautious than b.
func (r rule) caution(a, b record.Value) int {
	place := func(v record.Value) (tier, index int) {
		switch {
		case slices.Contains(r.Hazards, v):
			return 1, slices.Index(r.Hazards, v)
		case r.hazard(v):
			return 2, 0
		case r.isNumber(v):
			return 6, 0
		case slices.Contains(r.Clear, v):
			return 7, slices.Index(r.Clear, v)
		case v.Kind == record.Number:
			return 3, 0
		case v.Kind == record.Text:
			return 4, 0
		case v.Kind == record.Withdrawn:
			return 8, 0
		}
		return 5, -int(v.Mant)
	}
	aTier, aIndex := place(a)
	bTier, bIndex := place(b)
	if aTier == bTier && a.Kind == record.Number {
		return r.graver(a, b)
	}
	return cmp.Or(aTier-bTier, aIndex-bIndex, strings.Compare(a.Text, b.Text))
}

func (r rule) agrees(x, v record.Value) bool {
	if x == v || !r.isNumber(x) || !r.isNumber(v) || r.hazard(x) != r.hazard(v) {
		return x == v
	}
	gap := new(big.Rat).Sub(r.number(x), r.number(v))
	share := new(big.Rat).Mul(r.number(v), big.NewRat(int64(r.TolerancePercent), 100*100))
	return gap.Abs(gap).Cmp(r.number(r.Tolerance)) <= 0 || gap.Cmp(share.Abs(share)) <= 0
}

// values returns the claims' distinct values, most cautious first.
func (r rule) values(claims []*claim) (values []record.Value) {
	for _, c := range claims {
		values = append(values, c.value)
	}
	slices.SortFunc(values, r.caution)
	return slices.Compact(values)
}

// sides splits claims into those that agree with v and the others.
func (r rule) sides(claims []*claim, v record.Value) (agreeing, others []*claim) {
	split := groupBy(claims, func(c *claim) bool { return r.agrees(c.value, v) })
	return split[true], split[false]
}

func total(claims []*claim) (sum int64) {
	for _, c := range claims {
		sum += c.weight
	}
	return sum
}

func (r rule) strength(claims []*claim) (sum int64) {
	type bloc struct {
		network string // empty for bulletins
		class   int
	}
	for _, members := range groupBy(claims, func(c *claim) bloc { return bloc{c.witness[0], c.class} }) {
		heaviest := slices.MaxFunc(members, func(a, b *claim) int { return cmp.Compare(a.weight, b.weight) })
		sum += min(total(members), int64(r.Cap)*heaviest.weight/100)
	}
	return sum
}

// leader is step 7.
func (r rule) leader(counted []*claim) (leader record.Value) {
	numbers := where(counted, func(c *claim) bool { return r.isNumber(c.value) })
	best, haveMedian := int64(-1), false
	for _, v := range r.values(counted) {
		if r.isNumber(v) {
			if haveMedian {
				continue
			}
			upTo := groupBy(numbers, func(c *claim) bool { return r.caution(c.value, v) <= 0 })
			if haveMedian = r.strength(upTo[true]) >= r.strength(upTo[false]); !haveMedian {
				continue
			}
		}
		if agreeing, _ := r.sides(counted, v); r.strength(agreeing) > best {
			leader, best = v, r.strength(agreeing)
		}
	}
	return leader
}
