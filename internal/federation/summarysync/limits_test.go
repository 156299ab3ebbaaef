package summarysync

import (
	"testing"
	"time"
)

func TestOnlyTheWireMakesASummaryWorthwhile(t *testing.T) {
	var w Wire
	for _, step := range []struct {
		what           string
		second, links  int
		rate           float64
		swamped, worth bool
	}{
		{"on fibre", 1, 3, 12e6, false, false},
		{"when the partner's stores slow down", 100, 3, 1e6, false, false},
		{"once that has lasted", 400, 3, 1e6, false, true},
		{"with no time to store what comes", 401, 3, 1e6, true, false},
		{"a moment later", 405, 3, 1e6, false, false},
		{"on fibre again", 500, 3, 12e6, false, false},
		{"when only a slow link is left", 510, 1, 1e6, false, true},
	} {
		f := Forecast{Bytes: 130e6, Rate: step.rate, Measured: settled, Swamped: step.swamped}
		if w.Recall(&f, step.links, time.Unix(int64(step.second), 0)); (Limits{}).Worth(f) != step.worth {
			t.Errorf("%s, a summary is worth it: %t", step.what, !step.worth)
		}
	}
}

func TestOneOfManyStoresMeasuresForLongerBeforeItSummarises(t *testing.T) {
	var w Wire
	w.Recall(&Forecast{Stores: 256}, 0, time.Unix(0, 0))
	for second := range 20 {
		f := Forecast{Bytes: 6 << 20, Partitions: 1, Stores: 256, Rate: 5000, Measured: settled, FarLinks: 12.0 / 256}
		if w.Recall(&f, 12, time.Unix(int64(second), 0)); (Limits{}).Worth(f) != (second >= 13) {
			t.Errorf("after %d s at 5 kB a second, Worth is %t", second, (Limits{}).Worth(f))
		}
	}
}

func TestOnlyABriefSummaryJoinsItsLaterTiers(t *testing.T) {
	for f, want := range map[Forecast]bool{
		{Bytes: 150e6, Rate: 1.5e6, Measured: time.Second}:  true,
		{Bytes: 150e6, Rate: 6e5, Measured: time.Second}:    false,
		{Bytes: 150e6, Rate: 1.5e6, Measured: glimpse / 10}: false,
	} {
		if got := (Limits{}).Brief(f); got != want {
			t.Errorf("%+v is brief: %t", f, got)
		}
	}
}

func TestTheBusiestOfManyStoresTakesNoSummaryOverLinksThatOutrunItsCores(t *testing.T) {
	for _, c := range []struct {
		stores, cores int
		rate, seconds int64
		want          bool
	}{{192, 1, 500_000, 200, false}, {192, 1, 500_000, 400, true}, {192, 1, 100_000, 200, true}, {192, 6, 500_000, 200, true}, {3, 1, 500_000, 200, true}} {
		for _, begun := range []bool{false, true} {
			f := Forecast{Bytes: c.rate * c.seconds, Partitions: 1, Stores: c.stores, Cores: c.cores, Rate: float64(c.rate), Measured: time.Minute, Begun: begun}
			if new(Wire).Recall(&f, 12, time.Now()); (Limits{}).Worth(f) != c.want {
				t.Errorf("%+v: a summary is worth it: %t", f, !c.want)
			}
		}
	}
}
