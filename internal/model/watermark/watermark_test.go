package watermark_test

import (
	"math"
	"testing"

	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

func TestPartitionsShareNoMoreThanEachHasReached(t *testing.T) {
	t.Parallel()
	line := watermark.Line{Order: new(timeline.Order), Origin: "tessaly"}
	early, late, unrelated := watermark.Point{Era: 1, MS: 10}, watermark.Point{Era: 1, MS: 20}, watermark.Point{Era: 2, MS: 30}
	for name, c := range map[string]struct {
		other watermark.Course
		want  watermark.Point
	}{
		"behind":                {watermark.Course{At: early}, early},
		"with no point":         {},
		"in another era":        {other: watermark.Course{At: unrelated}},
		"that has left the era": {watermark.Course{At: unrelated, Left: early}, early},
	} {
		own := watermark.Course{At: late}
		if a, b := line.SharedCourse(own, c.other).At, line.SharedCourse(c.other, own).At; a != c.want || b != c.want {
			t.Errorf("with one %s they share %v or %v, want %v", name, a, b, c.want)
		}
	}
}

func TestALabelNeverSaysMoreThanItsPoint(t *testing.T) {
	t.Parallel()
	for _, ms := range []int64{math.MinInt64, -1, 1, math.MaxInt64} {
		got, err := watermark.Parse(watermark.Point{Era: 7, MS: ms}.Label(), "7")
		if err != nil || got != (watermark.Point{}) && got.MS > ms || (ms == 1 || ms == -1) && got.MS != ms {
			t.Errorf("the label of %d reads as %v, %v", ms, got, err)
		}
	}
}
