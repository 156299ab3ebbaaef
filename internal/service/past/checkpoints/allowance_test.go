package checkpoints

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestCheckpointsThinOutUnderSteadyTraffic(t *testing.T) {
	t.Parallel()
	const day = 86_400
	for _, c := range []struct {
		reports, most int // a day, in the whole network
		grain         time.Duration
	}{
		{20_000, 20_500, time.Second},
		{1_000_000, 39_000, 10 * time.Minute},
		{80_000_000, 120_000, 4 * time.Minute},
	} {
		var a Allowance
		var taken, noted, waited, longest int
		for second := range 2 * day {
			now, held := Time{Era: 1, MS: int64(second) * 1000}, second*c.reports/day/record.Partitions
			if held == noted {
				continue
			}
			if waited++; second < 2*3600 && waited > 60 {
				t.Fatalf("with %d reports a day, one waits over a minute after %d s", c.reports, second)
			}
			if longest = max(longest, waited); a.Allows(now, held-noted) {
				a.Spend(now, held-noted)
				taken, noted, waited = taken+second/day*record.Partitions, held, 0
			}
		}
		if t.Logf("%d reports a day: %d checkpoints, after up to %d s", c.reports, taken, longest); taken > c.most || time.Duration(longest)*time.Second > c.grain {
			t.Errorf("want at most %d, after %s", c.most, c.grain)
		}
	}
}
