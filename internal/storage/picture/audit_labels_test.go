package picture

import (
	"maps"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/frontier"
)

// regroupedLogs are a lodging's, whose blocks overlap once that is set.
type regroupedLogs struct {
	*lodging
	overlap bool
}

func (l *regroupedLogs) Replay(span frontier.Span, yield func(frontier.Span, Things) error) error {
	if l.overlap {
		return overlappingLogs{l.lodging}.Replay(span, yield)
	}
	return l.lodging.Replay(span, yield)
}

// A guest that keeps an old label never matches its id again, and its group is then judged in every round.
func TestWhoeverFollowsAPartitionHearsOfLabelsThatAnAuditChanges(t *testing.T) {
	pairs, policy := pairsIn(1, 3), policyWith(t, "1", inStep())
	l := newLodging(t, 1, policy)
	logs := &regroupedLogs{lodging: l}
	l.Picture = Open(Config{Logs: logs, Home: networks[0], Groups: true, Limits: Limits{FewRecords: 4}}, policy)
	for _, pair := range pairs {
		l.save(saying(pair[0], pair[1], "same", 1)...)
	}
	l.save(reportsUnder(rand.New(rand.NewPCG(1, 2)), pairs, 1, 30)...)
	l.judge()
	before := l.Partition(2).Labels(Claims, Watermark{})

	must(t, l.Partition(2).AuditAll())
	if told := l.Partition(2).Labels(Claims, before.Next); len(maps.Collect(told.Each)) > 0 {
		t.Errorf("an audit that changed no label has told of %v", maps.Collect(told.Each))
	}

	logs.overlap = true
	must(t, l.Partition(2).AuditAll())
	told, after := l.Partition(2).Labels(Claims, before.Next), l.Partition(2).Labels(Claims, Watermark{})
	had, heard, changed := maps.Collect(before.Each), maps.Collect(told.Each), 0
	for id, label := range after.Each {
		if label == had[id] {
			continue
		}
		if changed++; heard[id] != label && heard[id] != Unread {
			t.Errorf("%s has a new label, and whoever has its old one is not told", id)
		}
	}
	if changed == 0 {
		t.Error("no label has changed, so this shows nothing")
	}
}
