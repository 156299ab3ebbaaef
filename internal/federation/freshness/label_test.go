package freshness

import (
	"testing"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

// A read across a change of era lowers each point by itself, so a reach can have them in any order.
func TestNoPointIsLabelledAheadOfTheNext(t *testing.T) {
	m := &Meter{
		Partners: func() []string { return nil },
		Link:     func(string) string { return route.Down },
		Relayed:  func(string) bool { return false },
		Partial:  func(string) []string { return nil },
		Order:    func() *timeline.Order { return timeline.NewOrder(timeline.Evidence{}) },
	}
	at := func(digit int) watermark.Point { return watermark.Point{Era: 1, MS: int64(1+digit%3) * 3000} }
	for i := range 27 {
		imported, all, urgent := at(i), at(i/3), at(i/9)
		shown := m.Label(Reach{
			Imports:  map[string]watermark.Point{"tessaly": imported},
			Pictures: map[string]watermark.Picture{"tessaly": {All: all, Urgent: urgent}},
		})["tessaly"]
		all.MS = min(all.MS, urgent.MS)
		imported.MS = min(imported.MS, all.MS)
		if !shown.AsOf.Equal(*imported.Label()) || !shown.PictureAsOf.Equal(*all.Label()) || !shown.UrgentAsOf.Equal(*urgent.Label()) {
			t.Errorf("%v, %v and %v are shown as %v, %v and %v", at(i), at(i/3), at(i/9), shown.AsOf, shown.PictureAsOf, shown.UrgentAsOf)
		}
	}
}
