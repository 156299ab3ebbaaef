package picture

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// overlappingLogs serves each log that is long enough as two blocks with some records in common, as imports may leave it.
type overlappingLogs struct{ *lodging }

func (l overlappingLogs) Replay(span frontier.Span, yield func(frontier.Span, Things) error) (err error) {
	all := l.logs[span.Log]
	n := uint64(len(all))
	if n < 4 {
		return l.lodging.Replay(span, yield)
	}
	for _, r := range []frontier.Range{{To: n/2 + 1}, {From: n/2 - 1, To: n}} {
		if k := (piece{frontier.Span{Log: span.Log, Range: r}, canonical(slices.Clone(all[r.From:r.To]))}); err == nil && r.Within(span.Range).Len() > 0 {
			err = yield(k.span, k.things)
		}
	}
	return err
}

func TestBlocksThatOverlapDoNotMakeAPictureWrong(t *testing.T) {
	pairs, policy := pairsIn(1, 3), policyWith(t, "1", inStep())
	printOf := func(overlaps bool) Print {
		l := newLodging(t, 1, policy)
		config := Config{Logs: l, Home: networks[0], Groups: true, Limits: Limits{FewRecords: 4}, Spoiled: func(_ record.Partition, why error) { t.Error(why) }}
		if overlaps {
			config.Logs = overlappingLogs{l}
		}
		l.Picture = Open(config, policy)
		for _, pair := range pairs {
			l.save(saying(pair[0], pair[1], "same", 1)...)
		}
		l.save(reportsUnder(rand.New(rand.NewPCG(1, 2)), pairs, 1, 30)...)
		l.judge()
		hashes := l.Partition(2).Print()
		must(t, l.Partition(2).AuditAll())
		return hashes
	}
	a, b := printOf(false), printOf(true)
	if a.Basis == 0 || a.Basis != b.Basis || a.Differs(b) {
		t.Errorf("sound replicas have the prints %+v and %+v", a, b)
	}
	if a.Labels == b.Labels {
		t.Error("no record has been counted twice, so this shows nothing")
	}
}
