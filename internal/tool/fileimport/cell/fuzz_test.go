package cell

import (
	"math"
	"testing"
	"time"
)

func FuzzCell(f *testing.F) {
	for _, text := range []string{"1,200.5", "(12)", "1e3", "38°54'10\"N", "-77.04", "0773624", "2026-10-02 14:30", "2 Oct 2026 2:05 PM", "10/02/26", "1790000000"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for axis, decimal := range []string{".", ","} {
			if v, err := Number(text, decimal); err == nil && !v.Canonical() {
				t.Fatalf("the number is %+v", v)
			}
			if v, err := Count(text, decimal); err == nil && v.Mant < 0 {
				t.Fatalf("the count is %+v", v)
			}
			for _, read := range []func(string, int) (float64, error){Degrees, PackedDegrees} {
				if d, err := read(text, axis); err == nil && (math.IsNaN(d) || math.IsInf(d, 0)) {
					t.Fatalf("the angle is %v", d)
				}
			}
		}
		for _, dates := range []string{"", DayFirst, MonthFirst, UnixSeconds, UnixMilliseconds} {
			_, _, _ = Calendar{Zone: time.UTC, Dates: dates}.Time(text)
		}
	})
}
