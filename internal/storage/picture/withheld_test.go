package picture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func isWithheld(s answer.Summary) bool { return slices.Contains(s.Reasons, "withheld") }

// acknowledging returns what an officer saves for a verdict. The officer has made reports too.
func acknowledging(v answer.Verdict, minute int32) record.Record {
	t := tellerOf(0, 0, 4)
	r := report(record.Intern(t.Network, t.Source, record.JoinBoot(record.AcknowledgementBoot, v.Withheld.Mark), t.Authority, t.Level), 1, minute, "")
	r.Thing, r.Attribute, r.Value, r.HomeOnly = v.Thing, v.Attribute, record.Value{Kind: record.Withdrawn}, true
	r.Extra = &record.Extra{Ruling: record.NewTimedRuling(nil, 0)}
	return r
}

// The model of a partner is a picture that was never given the home-only records.
func TestAFactIsWithheldWhileAPartnerIsLessCautiousAndNobodyHasAcknowledgedIt(t *testing.T) {
	t.Parallel()
	all, found := policies(t)[1:4], 0
	for seed := range uint64(600) {
		rng := rand.New(rand.NewPCG(seed, 0))
		policy, records := pick(rng, all...), spread(rng, tangle(rng, 2+rng.IntN(60), 1+rng.IntN(5)))
		for i := range records {
			records[i].HomeOnly = records[i].Teller.Network == networks[0] && rng.IntN(2) == 0
		}
		p := filled(policy, records...)
		home, abroad := look(p), look(filled(policy, shareable(slices.Clone(records))...))
		for key, v := range home.Verdicts {
			rule, theirs := policy.Rule(key.Thing, key.Attribute), abroad.Verdicts[key]
			switch withheld := isWithheld(v.Summary); {
			case v.Hazard && theirs.Clear && !withheld, theirs.Clear && v.Rank == 0 && v.Value != theirs.Value:
				t.Errorf("it is %+v at home, and clear abroad", v.Summary)
			case withheld != isWithheld(home.Stored[key]) || withheld != (v.Withheld != nil) || isWithheld(theirs.Summary):
				t.Errorf("it is %+v, listed as %+v, and abroad %+v", v, home.Stored[key], theirs)
			case !withheld:
			case v.Withheld.Abroad != theirs.Value || !rule.Lifts(theirs.Value, v.Value) || rule.Sense(theirs.Value) == treaty.NoValue,
				!v.HomeOnly || v.Clear || !home.Escalated[key]:
				t.Errorf("it is %+v at home, and %+v abroad", v, theirs.Summary)
			default:
				found++
				p.Apply([]record.Record{acknowledging(v, rng.Int32N(1e5))})
			}
		}
		p.Read(func(v View) {
			for row := range v.Facts(Filter{}) {
				if s, _, _ := row.Shareable(); isWithheld(s) {
					t.Errorf("the reason is in a shareable row: %+v", s)
				}
			}
		})
		after := look(p)
		if home.Totals != abroad.Totals || after.Totals != abroad.Totals {
			t.Errorf("the totals are %v abroad, %v at home, and then %v", abroad.Totals, home.Totals, after.Totals)
		}
		for key, was := range home.Verdicts {
			now := after.Verdicts[key]
			others := slices.DeleteFunc(slices.Clone(was.Reasons), func(reason string) bool { return reason == "withheld" })
			if !slices.Equal(now.Reasons, others) || now.Value != was.Value || now.Rule != was.Rule ||
				!reflect.DeepEqual(now.Inputs, was.Inputs) || !reflect.DeepEqual(now.Position, was.Position) || isWithheld(after.Stored[key]) {
				t.Errorf("acknowledgements turned %+v\ninto %+v", was, now)
			}
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if found < 100 {
		t.Errorf("only %d facts were withheld", found)
	}
}

func TestAnAcknowledgementCoversOnlyWhatItsAuthorSaw(t *testing.T) {
	crew, other := tellerOf(0, 1, 3), tellerOf(0, 2, 3)
	kept := func(r record.Record) record.Record { r.HomeOnly = true; return r }
	for name, c := range map[string]struct {
		later             []record.Record
		withheld, reveals bool
	}{
		"nothing more":               {nil, false, true},
		"another crew agrees":        {[]record.Record{kept(report(other, 1, 22, "closed"))}, false, true},
		"it opens, and closes again": {[]record.Record{kept(report(crew, 4, 30, "open")), kept(report(crew, 5, 40, "closed"))}, true, true},
		"it opens abroad":            {[]record.Record{report(crew, 2, 10, "open")}, true, true},
		"the closure is shared":      {[]record.Record{report(crew, 4, 30, "closed")}, false, false},
	} {
		policy := policyWith(t, "1", inStep())
		p := filled(policy, report(crew, 1, 0, "restricted"), kept(report(crew, 3, 20, "closed")))
		v, _ := p.Fact(policy, bridge, allOf)
		for _, r := range append(c.later, acknowledging(v, 21)) {
			p.Apply([]record.Record{r})
		}
		if v, _ = p.Fact(policy, bridge, allOf); isWithheld(v.Summary) != c.withheld || v.HomeOnly != c.reveals {
			t.Errorf("%s: it is %+v", name, v.Summary)
		}
	}
}
