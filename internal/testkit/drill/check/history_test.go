package check

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

func TestHistory(t *testing.T) {
	at := func(seconds int) Span {
		return Span{time.Duration(seconds) * time.Second, time.Duration(seconds+1) * time.Second}
	}
	label := func(seconds int) *time.Time { return new(time.Unix(int64(1000+seconds), 0)) }
	o := held("norvale", "crew", 2, "road/1", "closed", 10).Observation
	key := answer.Key{Thing: o.Thing, Attribute: o.Attribute}
	shown := answer.Provenance{ID: record.ID{1}, Network: o.Network, Authority: o.Authority, Level: o.Level, Source: o.Source, Seq: o.Seq}
	input := answer.Input{Provenance: shown, Value: &o.Value}
	fact := func(network, partner string, seconds int, asOf *time.Time, inputs ...answer.Input) Read {
		return Read{Span: at(seconds), Network: network, Key: key, Fact: &answer.Fact{
			Verdict: answer.Verdict{Inputs: inputs}, Freshness: answer.Freshness{Imports: map[string]answer.Import{partner: {AsOf: asOf}}},
		}}
	}
	pictured := func(asOf *time.Time, values ...string) Read {
		read := fact("tessaly", "norvale", 50, label(9))
		read.Fact.FromSummary, read.Fact.Imports["norvale"] = true, answer.Import{AsOf: label(9), PictureAsOf: asOf, Summary: true}
		for _, value := range values {
			read.Fact.Inputs = append(read.Fact.Inputs, answer.Input{
				Provenance: answer.Provenance{Network: o.Network, Source: o.Source}, Value: new(record.TextValue(value)), FromSummary: true,
			})
		}
		return read
	}
	status := func(picture, joint string) Read {
		return Read{Span: at(1), Network: "norvale", Status: &answer.Status{HoldingsDigest: "h", PictureDigest: picture, JointDigest: joint}}
	}
	for name, c := range map[string]struct {
		reads    []Read
		homeOnly bool
		want     string
	}{
		"read during the write":     {reads: []Read{fact("norvale", "tessaly", 10, nil)}},
		"read after it":             {reads: []Read{fact("norvale", "tessaly", 20, nil, input)}},
		"honestly behind":           {reads: []Read{fact("tessaly", "norvale", 50, label(9))}},
		"saved and not shown":       {reads: []Read{fact("norvale", "tessaly", 20, nil)}, want: "P1"},
		"missing from history":      {reads: []Read{{Span: at(20), Network: "norvale", Key: key, History: []answer.Observation{}}}, want: "P1"},
		"shown before it was sent":  {reads: []Read{fact("norvale", "tessaly", 2, nil, input)}, want: "nobody had sent"},
		"shown twice":               {reads: []Read{fact("norvale", "tessaly", 20, nil, input, input)}, want: "twice"},
		"shown altered":             {reads: []Read{fact("norvale", "tessaly", 20, nil, answer.Input{Provenance: shown, Value: new(record.TextValue("open"))})}, want: "altered"},
		"import point claims more":  {reads: []Read{fact("tessaly", "norvale", 50, label(30))}, want: "import point"},
		"shown by a summary":        {reads: []Read{pictured(label(30), "closed")}},
		"picture point claims more": {reads: []Read{pictured(label(30))}, want: "left out"},
		"a false summary":           {reads: []Read{pictured(label(9), "open")}, want: "had not sent"},
		"no import point":           {reads: []Read{fact("tessaly", "ormond", 50, nil)}, want: "no import point"},
		"home-only report strays":   {reads: []Read{fact("tessaly", "norvale", 50, nil, input)}, homeOnly: true, want: "home-only"},
		"two pictures of one state": {reads: []Read{status("a", ""), status("b", "")}, want: "P4"},
		"two joint digests":         {reads: []Read{status("a", "j"), status("a", ""), status("a", "k")}, want: "P4"},
		"one is left out":           {reads: []Read{status("a", ""), status("a", "j"), status("a", "")}},
	} {
		h := History{
			Networks: []string{"norvale", "tessaly"}, Reads: c.reads,
			Writes: []Write{{Span: at(10), Observation: o, HomeOnly: c.homeOnly, IDs: []record.ID{{1}, {1}}}},
		}
		for s := 0; s < 60; s += 2 {
			h.Reads = append(h.Reads, Read{Span: at(s), Network: "norvale", Latest: label(s + 1)})
		}
		if got := strings.Join(h.Check(), "\n"); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: the checker said %q, want %q", name, got, c.want)
		}
	}
}
