package homeonly_test

import (
	"testing"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

func TestAReportSentAgainKeepsItsID(t *testing.T) {
	policy, warden := verdict.NewPolicy(verdict.Basis{}), record.Intern("norvale", "warden", "b", "Care", "crew")
	report := func(seq uint64, value record.Value, homeOnly bool) record.Record {
		return record.Record{Thing: "refuge/1", Attribute: "status", Teller: warden, Seq: seq, Value: value, HomeOnly: homeOnly}
	}
	open, withdrawn := record.TextValue("open"), record.Value{Kind: record.Withdrawn}
	for name, c := range map[string]struct {
		held []record.Record
		kept bool
	}{
		"new":                               {[]record.Record{report(1, open, true)}, true},
		"saved as shareable by 0.1.0":       {[]record.Record{report(1, open, true), report(2, withdrawn, false)}, false},
		"kept, before a shareable one came": {[]record.Record{report(1, open, true), report(2, withdrawn, true), report(3, open, false)}, true},
	} {
		batch := []record.Record{report(2, withdrawn, false)}
		if kept := homeonly.NewThing(policy, c.held).Admit(batch, []bool{false})[0].Kept; batch[0].HomeOnly != c.kept || kept != c.kept {
			t.Errorf("a withdrawal that is %s: kept home is %t, %v", name, batch[0].HomeOnly, kept)
		}
	}
}

// Each story's last record is sent alone, and then in one batch with the others.
func TestWhatIsKeptOnEvidence(t *testing.T) {
	type row struct {
		source, attribute string
		seq               uint64
		value, bulletin   string // no value withdraws
		homeOnly          bool
	}
	for name, c := range map[string]struct {
		rows []row
		kept bool
	}{
		"a withdrawal that overtakes its report":  {[]row{{"crew", "description", 1, "gate code", "", true}, {"crew", "status", 3, "", "", false}}, false},
		"a withdrawal under a misspelt attribute": {[]row{{"crew", "status", 1, "open", "", true}, {"crew", "state", 2, "", "", false}}, true},
		"an older edition that came late": {
			[]row{{"desk", "status", 1, "closed", "police:20270102T100000Z", true}, {"desk", "status", 2, "", "police:20270102T120000Z", false}, {"radio", "status", 1, "open", "police:20270102T110000Z", false}}, true,
		},
		"a late all-clear, sent again after a shareable report": {
			[]row{{"crew", "status", 1, "closed", "", true}, {"crew", "status", 3, "", "", false}, {"crew", "status", 2, "open", "", false}, {"crew", "status", 4, "closed", "", false}, {"crew", "status", 2, "open", "", false}}, true,
		},
		"a withdrawal of a home-only telling": {[]row{{"desk", "status", 1, "closed", "police:17", true}, {"desk", "status", 2, "", "", false}}, true},
		"a withdrawal beside another issuer's bulletin": {
			[]row{{"desk", "status", 1, "closed", "police:17", true}, {"radio", "status", 1, "closed", "met:3", false}, {"desk", "status", 2, "", "police:18", false}}, true,
		},
		"a withdrawal of a shareable bulletin": {
			[]row{{"desk", "status", 1, "closed", "police:17", true}, {"radio", "status", 1, "closed", "police:18", false}, {"desk", "status", 2, "", "police:19", false}}, false,
		},
		"a retelling":                   {[]row{{"desk", "status", 1, "closed", "police:17", true}, {"radio", "status", 1, "closed", "police:17", false}}, true},
		"an all-clear that came late":   {[]row{{"crew", "status", 1, "closed", "", true}, {"crew", "status", 3, "", "", false}, {"crew", "status", 2, "open", "", false}}, true},
		"a closure that came late":      {[]row{{"crew", "status", 1, "open", "", true}, {"crew", "status", 3, "", "", false}, {"crew", "status", 2, "closed", "", false}}, false},
		"an all-clear that comes after": {[]row{{"crew", "status", 1, "closed", "", true}, {"crew", "status", 2, "", "", false}, {"crew", "status", 3, "open", "", false}}, false},
	} {
		var batch, held []record.Record
		for _, x := range c.rows {
			r := record.Record{
				Thing: "bridge/7", Attribute: x.attribute, Teller: record.Intern("norvale", x.source, "b", "Care", treaty.ExampleLevel("norvale", 2)), Seq: x.seq,
				Value: record.TextValue(x.value), HomeOnly: x.homeOnly, Stamp: record.Stamp{Earliest: record.NoEarliest},
			}
			if x.value == "" {
				r.Value = record.Value{Kind: record.Withdrawn}
			}
			if x.bulletin != "" {
				r.Extra = &record.Extra{Bulletin: x.bulletin}
			}
			one := []record.Record{r}
			homeonly.NewThing(examplePolicy(t), held).Admit(one, []bool{false})
			batch, held = append(batch, r), append(held, one[0])
		}
		homeonly.NewThing(examplePolicy(t), nil).Admit(batch, make([]bool, len(batch)))
		if last := len(batch) - 1; held[last].HomeOnly != c.kept || batch[last].HomeOnly != c.kept {
			t.Errorf("%s is kept at home: %t alone, and %t in a batch", name, held[last].HomeOnly, batch[last].HomeOnly)
		}
	}
}

func examplePolicy(t *testing.T) *verdict.Policy {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}, {Name: "tessaly", RootKey: "t"}}))
	if err != nil {
		t.Fatal(err)
	}
	return verdict.NewPolicy(verdict.Basis{Treaty: terms})
}
