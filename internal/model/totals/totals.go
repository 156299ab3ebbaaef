// Package totals decides how each thing counts toward a question such as "how many free beds are in open shelters?".
//
// A thing is left out if it has none of the facts asked about, or if a settled one fails its condition. Any other
// has the worst Class among those facts, where a missing one is Unknown. So a contested fact never leaves a thing out,
// and never counts it as settled. Sums are exact, so they do not depend on which store added what.
package totals

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A Class says how far a fact or thing can be relied on.
type Class uint8

// The classes, from the best.
const (
	Settled Class = iota
	Overdue
	Unknown
	Contested
)

const maxConditions = 32

// A Question is the facts of a thing that are asked about. With none, all are.
type Question struct{ Terms []Term }

// A Term is one attribute of a question.
type Term struct {
	Attribute string   // folded
	Values    []string // it must have one of these, if there are any
	Summed    bool     // only the first can be
}

// NewQuestion reads an attribute to sum, if any, and conditions of the form attribute:value.
// A thing must meet one condition on each attribute.
func NewQuestion(sum string, where []string) (q Question, _ error) {
	if len(where) > maxConditions {
		return q, fmt.Errorf("where: may have %d conditions", maxConditions)
	}
	term := func(attribute string) *Term {
		attribute = record.Fold(attribute)
		i := slices.IndexFunc(q.Terms, func(t Term) bool { return t.Attribute == attribute })
		if i < 0 {
			i, q.Terms = len(q.Terms), append(q.Terms, Term{Attribute: attribute})
		}
		return &q.Terms[i]
	}
	if record.Fold(sum) != "" {
		term(sum).Summed = true
	}
	for _, condition := range where {
		attribute, value, _ := strings.Cut(condition, ":")
		if value = strings.TrimSpace(value); record.Fold(attribute) == "" || value == "" {
			return q, fmt.Errorf("where: %.60q is not attribute:value, such as status:open", condition)
		}
		t := term(attribute)
		t.Values = append(t.Values, value)
	}
	return q, nil
}

// Attributes returns those that the question names.
func (q Question) Attributes() (all []string) {
	for _, t := range q.Terms {
		all = append(all, t.Attribute)
	}
	return all
}

// Values returns those that the question names.
func (q Question) Values() (all []string) {
	for _, t := range q.Terms {
		all = append(all, t.Values...)
	}
	return all
}

// A Thing gathers the facts of one thing after another.
type Thing struct {
	question Question
	ruleOf   func(thing, attribute string) *treaty.Rule
	kind     string
	terms    []term // for that kind

	name       string
	met        uint64 // a bit for each term that it has a fact for
	any, fails bool
	class      Class
	hazard     bool
	summed     bool // it has a number to sum
	millionths big.Int
	mantissa   big.Int
}

// A term is a Term as the treaty reads it for one kind.
type term struct {
	rule   *treaty.Rule
	values []record.Value
}

// NewThing returns a Thing that has no facts.
func NewThing(q Question, ruleOf func(thing, attribute string) *treaty.Rule) *Thing {
	return &Thing{question: q, ruleOf: ruleOf}
}

// Name returns that of the thing in hand.
func (t *Thing) Name() string { return t.name }

// Begin starts on the next thing.
func (t *Thing) Begin(name string) {
	if kind := record.KindOf(name); kind != t.kind || t.name == "" {
		t.kind, t.terms = kind, t.terms[:0]
		for _, asked := range t.question.Terms {
			t.terms = append(t.terms, termOf(asked, t.ruleOf(name, asked.Attribute)))
		}
	}
	t.name, t.met, t.any, t.fails, t.class, t.hazard, t.summed = name, 0, false, false, Settled, false, false
	t.millionths.SetInt64(0)
}

func termOf(asked Term, rule *treaty.Rule) term {
	t := term{rule: rule}
	for _, text := range asked.Values {
		var scalar record.Value
		if t.values = append(t.values, rule.Read(record.TextValue(text)).Value); scalar.UnmarshalJSON([]byte(strings.ToLower(text))) == nil {
			t.values = append(t.values, scalar)
		}
	}
	return t
}

func (t *term) accepts(v record.Value) bool {
	return t.values == nil || slices.ContainsFunc(t.values, func(wanted record.Value) bool {
		return wanted == v || v.Kind == record.Text && wanted.Kind == record.Text && strings.EqualFold(wanted.Text, v.Text)
	})
}

// A Fact is the verdict on one attribute of a thing.
type Fact struct {
	Attribute string
	Value     record.Value
	Hazard    bool
	Class     Class
}

// Add takes a fact of the thing, and reports whether the question asks about it.
func (t *Thing) Add(f Fact) bool {
	if len(t.terms) > 0 {
		attribute := record.Fold(f.Attribute)
		i := slices.IndexFunc(t.question.Terms, func(asked Term) bool { return asked.Attribute == attribute })
		if i < 0 {
			return false
		}
		if t.met&(1<<i) != 0 { // it has the attribute under two spellings
			f.Class, t.fails = Contested, false
		}
		t.met |= 1 << i
		t.fails = t.fails || f.Class <= Overdue && !t.terms[i].accepts(f.Value)
		if t.question.Terms[i].Summed && !t.setNumber(f.Value, t.terms[i].rule) {
			f.Class = max(f.Class, Unknown)
		} else if t.question.Terms[i].Summed {
			t.summed = true
		}
	}
	t.any, t.class, t.hazard = true, max(t.class, f.Class), t.hazard || f.Hazard
	return true
}

// Numbers are summed in millionths. One with over so many zeros is no count or measure.
const decimals, mostZeros = 6, 18

var tens = func() (all [decimals + mostZeros + 1]*big.Int) {
	for i := range all {
		all[i] = new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(i)), nil)
	}
	return all
}()

func (t *Thing) setNumber(v record.Value, rule *treaty.Rule) (fits bool) {
	if v.Kind != record.Number || v.Exp > mostZeros || rule.Misfit(v) != nil {
		return false
	}
	if t.mantissa.SetInt64(v.Mant); v.Exp >= -decimals {
		t.millionths.Mul(&t.mantissa, tens[v.Exp+decimals])
	} else {
		t.millionths.Quo(&t.mantissa, tens[min(-decimals-int(v.Exp), len(tens)-1)])
	}
	return true
}

// HasSummed reports whether the thing has the attribute to sum.
func (t *Thing) HasSummed() bool { return t.met&1 != 0 && t.question.Terms[0].Summed }

// Counts reports whether the thing, whose facts have all been added, belongs in a total.
func (t *Thing) Counts() bool { return t.any && !t.fails }

// A Tally counts things of one class.
type Tally struct {
	_               struct{} `cbor:",toarray"`
	Things, Hazards int64
	Unsummed        int64 // the things that have no number for the sum, if one is asked for
	Millionths      big.Int
}

// Sum returns the number nearest to the tally's sum.
func (t *Tally) Sum() float64 {
	sum, _ := new(big.Rat).SetFrac(&t.Millionths, tens[decimals]).Float64()
	return sum
}

// A Group has a tally for each class.
type Group [Contested + 1]Tally

// Count adds a thing.
func (g *Group) Count(t *Thing) {
	tally := &g[t.class]
	if t.met != 1<<len(t.terms)-1 {
		tally = &g[max(t.class, Unknown)]
	}
	if tally.Things++; t.hazard {
		tally.Hazards++
	}
	if !t.summed && len(t.terms) > 0 && t.question.Terms[0].Summed {
		tally.Unsummed++
	}
	if t.millionths.Sign() != 0 {
		tally.Millionths.Add(&tally.Millionths, &t.millionths)
	}
}

// Add adds another group's things.
func (g *Group) Add(more *Group) {
	for i := range g {
		g[i].Things, g[i].Hazards = g[i].Things+more[i].Things, g[i].Hazards+more[i].Hazards
		g[i].Unsummed += more[i].Unsummed
		g[i].Millionths.Add(&g[i].Millionths, &more[i].Millionths)
	}
}
