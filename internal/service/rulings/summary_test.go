package rulings

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func TestASummarysEntryStandsOnlyForTheReportThatItSummarised(t *testing.T) {
	noon := time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)
	rule := &treaty.Rule{}
	showing := func(id record.ID, era string, latest time.Duration) *dossier {
		point := map[string]answer.Import{"tessaly": {PictureEra: "1", PictureAsOf: new(noon.Add(-time.Second))}}
		return &dossier{imports: point, rule: rule, value: rule.Read(record.TextValue("open")), others: []answer.Input{{
			Provenance: answer.Provenance{ID: id, Network: "tessaly", Source: "crew", Era: era, Latest: new(noon.Add(latest))},
			Value:      new(record.TextValue("closed")), Role: "supports",
		}}}
	}
	ruling := showing(record.ID{2}, "1", -time.Second)
	ruling.others[0].Ruling, ruling.others[0].Role = new(answer.Ruling), "ruling"
	for name, c := range map[string]struct {
		later *dossier
		seen  bool
	}{
		"its record":                 {showing(record.ID{1}, "1", -time.Second), true},
		"a restatement in its grain": {showing(record.ID{2}, "1", 0), false},
		"a ruling in its grain":      {ruling, false},
		"the entry itself":           {showing(record.ID{}, "1", 0), true},
		"the same, said an hour on":  {showing(record.ID{2}, "1", time.Hour), false},
		"the same, in a later patch": {showing(record.ID{}, "1", time.Hour), false},
		"the same, in another era":   {showing(record.ID{2}, "2", -time.Hour), false},
	} {
		if seen := showing(record.ID{}, "1", 0).accountsFor(c.later); seen != c.seen {
			t.Errorf("%s: seen is %v", name, seen)
		}
	}
}

func TestAnAllClearMustHaveSeenASummarysClosure(t *testing.T) {
	rule, open := &treaty.Rule{}, record.TextValue("open")
	f := &dossier{Decision: &client.Decision{Value: &open, AllowUnlisted: true}, rule: rule, value: rule.Read(open), others: []answer.Input{{Value: new(record.TextValue("closed")), Role: "supports"}}}
	if _, err := f.plan(); err == nil || !strings.Contains(err.Error(), "without saying that you saw it") {
		t.Errorf("with nothing said of what was seen: %v", err)
	}
	f.Seen = "mark"
	p, err := f.plan()
	if err != nil {
		t.Fatal(err)
	}
	if named, _ := record.Weighed(p.records[0].Extra.Ruling); len(named) > 0 {
		t.Errorf("it names %v, and the entry has no id", named)
	}
}

func TestAMarkVouchesOnlyForWhatItsSummaryShowed(t *testing.T) {
	const digest, grain = "0123456789abcdef", 64 * time.Second
	era := record.NewEra(time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC), 0)
	input := func(id record.ID, source, value, role string, latest time.Duration) answer.Input {
		return answer.Input{
			Provenance: answer.Provenance{ID: id, Network: "tessaly", Source: source, Era: era.Name(), Latest: new(era.Label(latest))},
			Value:      new(record.TextValue(value)), Role: role, FromSummary: id == record.ID{},
		}
	}
	shown := []answer.Input{input(record.ID{}, "crew", "closed", "supports", grain), input(record.ID{}, "warden", "closed", "supports", 3*grain)}
	mark := digest + markOf(shown, map[string]answer.Import{"tessaly": {PictureEra: era.Name(), PictureAsOf: new(era.Label(150 * time.Second))}}, false, grain)
	warden, crew := input(record.ID{1}, "warden", "closed", "supports", 140*time.Second), input(record.ID{2}, "crew", "closed", "supports", time.Second)
	for name, c := range map[string]struct {
		inputs []answer.Input
		seen   bool
	}{
		"its records":                     {[]answer.Input{crew, warden}, true},
		"and one that was replaced":       {[]answer.Input{crew, warden, input(record.ID{3}, "crew", "open", "replaced", 0)}, true},
		"a closure that the summary hid":  {[]answer.Input{crew, warden, input(record.ID{3}, "police", "closed", "supports", time.Second)}, false},
		"another value":                   {[]answer.Input{warden, input(record.ID{2}, "crew", "destroyed", "supports", time.Second)}, false},
		"a back-dated restatement":        {[]answer.Input{warden, input(record.ID{3}, "crew", "closed", "supports", 100*time.Second)}, false},
		"a restatement in the last grain": {[]answer.Input{crew, input(record.ID{3}, "warden", "closed", "supports", 151*time.Second)}, false},
	} {
		f := &dossier{Decision: &client.Decision{Seen: mark}, changed: true, others: c.inputs}
		if f.recall(grain); f.changed == c.seen || c.seen && len(f.others) != len(shown) {
			t.Errorf("%s: changed is %v, and the ruling may name %d inputs", name, f.changed, len(f.others))
		}
	}
	if digestIn(mark) != digest || digestIn(mark+`"`) == digest {
		t.Errorf("%s is misread", mark)
	}
}
