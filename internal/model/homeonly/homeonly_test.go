package homeonly_test

import (
	"testing"

	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/verdict"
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
		var thing homeonly.Thing
		for i := range c.held {
			thing.Add(&c.held[i])
		}
		batch := []record.Record{report(2, withdrawn, false)}
		if kept := thing.Admit(batch, policy); batch[0].HomeOnly != c.kept || (len(kept) == 1) != c.kept {
			t.Errorf("a withdrawal that is %s: kept home is %t, %v", name, batch[0].HomeOnly, kept)
		}
	}
}

func TestAWithdrawalOfNothingDoesNotNameAHomeOnlySource(t *testing.T) {
	warden := record.Intern("norvale", "warden", "b", "Care", "crew")
	var thing homeonly.Thing
	thing.Add(&record.Record{Thing: "refuge/1", Attribute: "status", Teller: warden, Seq: 1, Value: record.TextValue("open"), HomeOnly: true})
	batch := []record.Record{{Thing: "refuge/1", Attribute: "state", Teller: warden, Seq: 2, Value: record.Value{Kind: record.Withdrawn}}}
	if thing.Admit(batch, verdict.NewPolicy(verdict.Basis{})); !batch[0].HomeOnly {
		t.Error("the withdrawal may leave the network")
	}
}
