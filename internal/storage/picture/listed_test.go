package picture

import (
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
)

func TestAFeedIsRecalledBesideASummary(t *testing.T) {
	const issuer = "urn:bulletin:county:"
	evaluator := tellerOf(0, 1, 3)
	loader := record.Intern(evaluator.Network, evaluator.Source, record.ListBoot+"bridges", evaluator.Authority, evaluator.Level)
	p := filled(policyWith(t, "1", inStep()), report(loader, 1<<record.RevisionShift, 10, "closed"))
	own := Recall{Teller: loader, Issuer: answer.SelfIssuer, Era: eraOf(0, 0)}
	if facts := p.Listed(own).Facts; len(facts) != 1 || len(facts[0].Standing) != 1 {
		t.Fatalf("alone, the feed has %+v", facts)
	}
	told := report(tellerOf(1, 3, 3), 1, 60, "restricted")
	told.Extra = &record.Extra{Bulletin: issuer + "bridges@20270102T030000Z"}
	summarize(t, p, summary.All, nil, []record.Record{report(tellerOf(1, 2, 3), 1, 60, "open"), told}, nil)
	if facts := p.Listed(own).Facts; len(facts) != 1 || len(facts[0].Standing) != 1 {
		t.Errorf("beside a partner's later word, the feed has %+v", facts)
	}
	facts := p.Listed(Recall{Teller: loader, Issuer: issuer, Era: own.Era}).Facts
	if len(facts) != 1 || len(facts[0].Standing) != 1 || facts[0].Standing[0].Bulletin != told.Extra.Bulletin {
		t.Errorf("the feed that the partner loaded has %+v", facts)
	}
}
