package freshness

import (
	"testing"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

func TestAPointIsShownNoLaterThanItsBoundInTheSameEra(t *testing.T) {
	for _, c := range [][3]watermark.Point{
		{{Era: 1, MS: 9}, {Era: 1, MS: 5}, {Era: 1, MS: 5}}, {{Era: 1, MS: 4}, {Era: 1, MS: 5}, {Era: 1, MS: 4}},
		{{Era: 1, MS: 9}, {Era: 2, MS: 5}, {Era: 1, MS: 9}}, {{Era: 1, MS: 9}, {}, {Era: 1, MS: 9}}, {{}, {Era: 1, MS: -5}, {}},
	} {
		if got := noLater(c[0], c[1]); got != c[2] {
			t.Errorf("%v within %v is %v", c[0], c[1], got)
		}
	}
}

// summaries has a picture point for some partitions of one origin.
type summaries map[record.Partition]watermark.Point

func (summaries) Origins(yield func(string) bool) { yield("tessaly") }

func (s summaries) Look(key summarysync.Key, st summarysync.Standing) (watermark.Picture, summarysync.Tally) {
	if at, ok := s[key.Partition]; ok {
		return watermark.Picture{All: at, Urgent: at, Summary: true}, summarysync.Tally{Stood: 1}
	}
	return watermark.Imported(st.Imported), summarysync.Tally{Stood: 1, Dropped: 1}
}

func (s summaries) Glance(key summarysync.Key, st summarysync.Standing) (watermark.Picture, summarysync.Tally) {
	return s.Look(key, st)
}

func TestAnAnswerClaimsOnlyWhatAllItsPartitionsHeldThroughout(t *testing.T) {
	at := func(ms int64) watermark.Point { return watermark.Point{Era: 1, MS: ms} }
	imported, standing := []watermark.Point{at(10), at(30)}, summaries{0: at(50)}
	m := &Meter{
		Partial:   func(string) []string { return nil },
		Summaries: standing,
		ImportPoint: func(key summarysync.Key) summarysync.Standing {
			return summarysync.Standing{Imported: imported[key.Partition]}
		},
		ImportPoints: func(parts []record.Partition) Reach {
			return Reach{Imports: map[string]watermark.Point{"tessaly": imported[parts[0]]}}
		},
		Order:    func() *timeline.Order { return timeline.NewOrder(timeline.Evidence{}) },
		Partners: func() []string { return []string{"tessaly", "unheard"} },
		Link:     func(string) string { return route.Up },
	}
	summarised, tallies := m.Look([]record.Partition{0})
	plain, _ := m.Look([]record.Partition{1})
	want := func(records, picture int64) {
		t.Helper()
		shown := m.Label(m.Together(summarised, plain))
		if got := shown["tessaly"]; !got.AsOf.Equal(*at(records).Label()) || !got.PictureAsOf.Equal(*at(picture).Label()) {
			t.Errorf("shows %+v, want records to %d and the picture to %d", got, records, picture)
		}
		if got, ok := shown["unheard"]; !ok || got.AsOf != nil {
			t.Errorf("a partner that has sent nothing: %+v, %v", got, ok)
		}
	}
	want(10, 30)
	clear(standing)
	if m.Throughout(&summarised, tallies, []record.Partition{0}) {
		t.Error("a read stands although its summary was taken away")
	}
	want(10, 10)
}

// passing has no summary at any look, and only its tally tells of one between them.
type passing struct {
	summaries
	tally summarysync.Tally
}

func (s *passing) Look(_ summarysync.Key, st summarysync.Standing) (watermark.Picture, summarysync.Tally) {
	return watermark.Imported(st.Imported), s.tally
}

func TestAReadIsLabelledByWhatStoodBetweenItsLooks(t *testing.T) {
	at, parts := watermark.Point{Era: 1, MS: 10}, []record.Partition{0}
	for between, want := range map[summarysync.Tally]watermark.Picture{
		{}:                       {All: at, Urgent: at},
		{Stood: 1}:               {All: at, Urgent: at, Summary: true},
		{Stood: 1, Pointless: 1}: {Summary: true},
	} {
		held := &passing{}
		m := &Meter{
			Summaries:    held,
			ImportPoint:  func(summarysync.Key) summarysync.Standing { return summarysync.Standing{Imported: at} },
			ImportPoints: func([]record.Partition) Reach { return Reach{Imports: map[string]watermark.Point{"tessaly": at}} },
			Order:        func() *timeline.Order { return timeline.NewOrder(timeline.Evidence{}) },
		}
		reach, tallies := m.Look(parts)
		if held.tally = between; !m.Throughout(&reach, tallies, parts) || reach.Pictures["tessaly"] != want {
			t.Errorf("after %+v the read has %+v, want %+v", between, reach.Pictures["tessaly"], want)
		}
	}
}
