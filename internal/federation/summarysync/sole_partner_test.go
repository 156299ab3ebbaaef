package summarysync

import (
	"testing"
	"time"
)

// The backlog is one store's share of the real storm, and fibre gives that store 12.5 MB a second.
func TestCrowdedStoresOfTwoNetworksTakeNoSummaryUnlessTheirLinkIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		rate    float64
		crowded time.Duration
		worth   bool
	}{
		"crowded, at a fifth of fibre's rate": {2.5e6, 2 * time.Second, false},
		"idle, at that rate":                  {2.5e6, 0, true},
		"crowded, on 15 Mbit/s":               {6e5, 2 * time.Second, true},
	} {
		f := Forecast{Bytes: 233e6, Partitions: 85, Stores: 3, Cores: 6, Rate: c.rate, Measured: settled, Crowded: c.crowded, SolePartner: true}
		if got := (Limits{}).Worth(f); got != c.worth {
			t.Errorf("%s, a summary is worth it: %t", name, got)
		}
	}
}
