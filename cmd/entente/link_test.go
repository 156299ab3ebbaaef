package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/federation/gateway"
)

func TestLinkTestSaysWhatIsWrong(t *testing.T) {
	report := func(link gateway.LinkStats) []gatewayReport {
		return []gatewayReport{{Gateway: "g", Stats: gateway.Stats{
			Partners: []gateway.PartnerStats{{Network: "tessaly", Links: []gateway.LinkStats{link}}},
			Stranger: gateway.Trouble{Kind: gateway.WrongKey, Detail: "\x1b[2Ja stranger"},
		}}}
	}
	for _, c := range []struct {
		reports []gatewayReport
		says    string
		up      bool
	}{
		{report(gateway.LinkStats{Gateway: "far"}), "to far", true},
		{report(gateway.LinkStats{Address: "far:1", Trouble: gateway.Trouble{Kind: gateway.NoRoute}}), "no route", false},
		{report(gateway.LinkStats{Trouble: gateway.Trouble{Kind: gateway.Waiting}}), "a stranger", false},
		{[]gatewayReport{{Gateway: "g"}}, "not in treaty", false},
		{[]gatewayReport{{Gateway: "g", Error: "timeout"}}, "no answer", false},
	} {
		var out strings.Builder
		err := printLinks(&out, c.reports)
		if (err == nil) != c.up || !strings.Contains(out.String(), c.says) || strings.Contains(out.String(), "\x1b") {
			t.Errorf("want %q; got %v and\n%s", c.says, err, &out)
		}
	}
}

func TestLinkTestPassesOnlyARelayedMemberThatNobodyDials(t *testing.T) {
	waiting := gateway.Trouble{Kind: gateway.Waiting}
	for _, c := range []struct {
		link    gateway.LinkStats
		relayed string
		passes  bool
	}{
		{gateway.LinkStats{Trouble: waiting}, "ostia", true},
		{gateway.LinkStats{Trouble: waiting}, "tessaly", false},
		{gateway.LinkStats{Address: "far:1", Trouble: waiting}, "ostia", false},
		{gateway.LinkStats{Trouble: gateway.Trouble{Kind: gateway.Lost}}, "ostia", false},
	} {
		reports := []gatewayReport{{Gateway: "g", Stats: gateway.Stats{Partners: []gateway.PartnerStats{{Network: "ostia", Links: []gateway.LinkStats{c.link}}}}}}
		markRelayed(reports, []string{c.relayed})
		var out strings.Builder
		if err := printLinks(&out, reports); (err == nil) != c.passes || strings.Contains(out.String(), "relayed") != c.passes {
			t.Errorf("%+v gives %v and\n%s", c, err, &out)
		}
	}
}
