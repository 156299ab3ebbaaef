package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

func TestAProxyEndsOnlyByWhatItStandsFor(t *testing.T) {
	t.Parallel()
	says := func(network, source, boot, value, when string, extra *record.Extra) record.Record {
		r := record.Record{Thing: "road/1", Attribute: "status", Value: record.TextValue(value), Seq: 1, Stamp: parseStamp(when), ObservedAt: record.NoReading, Extra: extra}
		r.Teller, r.Stamp.Era = record.Intern(network, source, boot, "roads", treaty.ExampleLevel(network, 4)), 1
		return r
	}
	crew := func(value, when string, extra *record.Extra) record.Record {
		return says("tessaly", "crew", "b", value, when, extra)
	}
	report, bulletin := crew("closed", "1m", nil), crew("closed", "1m", &record.Extra{Bulletin: "urn:bulletin:roads:1"})
	ruling := crew("closed", "1m", &record.Extra{Ruling: record.NewRuling(nil)})
	for story, c := range map[string]struct {
		entry, held   record.Record
		revoked, ends bool
	}{
		"its witness's next word":    {entry: report, held: crew("open", "75s", nil), ends: true},
		"one that may be earlier":    {entry: report, held: crew("open", "65s", nil)},
		"one that a thief may send":  {entry: report, held: crew("open", "75s", nil), revoked: true},
		"another source's":           {entry: report, held: says("tessaly", "patrol", "b", "open", "75s", nil)},
		"another witness's":          {entry: report, held: says("tessaly", "crew", record.JoinBoot("b", "gate"), "open", "75s", nil)},
		"a namesake's":               {entry: report, held: says("norvale", "crew", "b", "open", "75s", nil)},
		"its source's list":          {entry: report, held: says("tessaly", "crew", record.ListBoot+"roads", "open", "75s", nil)},
		"its own bulletin":           {entry: bulletin, held: bulletin, ends: true},
		"another value of that name": {entry: bulletin, held: crew("open", "75s", bulletin.Extra)},
		"its own ruling":             {entry: ruling, held: ruling, ends: true},
		"its author's report":        {entry: ruling, held: crew("open", "75s", nil)},
	} {
		proxy := says("norvale", verdict.ProxySource+"tessaly", record.JoinBoot("1", verdict.ProxyWitness(new(verdict.ClaimOf(&c.entry)))), "closed", "..70s", nil)
		proxy.Confidence = record.Doubt
		era := func(network string) timeline.EraKey { return timeline.EraKey{Network: network, Era: 1} }
		basis := verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{crossing(era("norvale"), era("tessaly"), 0)}})}
		if c.revoked {
			basis.Revoked = []verdict.Source{{Network: "tessaly", Name: "crew"}}
		}
		v := decide(new(verdict.Judge), verdict.NewPolicy(basis), []record.Record{proxy, c.held})
		if ended := v.Inputs[0].Role == verdict.RoleReplaced; ended != c.ends || !ended && !v.Hazard {
			t.Errorf("after %s, the proxy is %v: %s", story, v.Inputs[0].Role, v.Sentence())
		}
	}
}
