package drill

import (
	"math"
	"testing"
)

func TestANumberOfNetworksShareTheStormOfTwo(t *testing.T) {
	o := options(t, "--networks 30 --hubs 2 --scale 0.025")
	if err := o.complete(); err != nil {
		t.Fatal(err)
	}
	total := 0
	for network := range o.Networks {
		total += o.workload(network).Observations
	}
	if largest := o.workload(o.Hubs).Observations; len(o.Networks) != 30 || math.Abs(float64(total)-3e6) > 30 || largest != 1_500_000 {
		t.Errorf("%d networks have %d observations, and the utility %d", len(o.Networks), total, largest)
	}
}

func TestNetworksMergeThroughHubs(t *testing.T) {
	t.Run("one dies", func(t *testing.T) {
		if m := pass(t, options(t, "--networks 4 --hubs 2 --kill-hub")).Merges[0]; len(m.Trouble) != 1 {
			t.Errorf("the trouble was %q", m.Trouble)
		}
	})
	t.Run("two return late", func(t *testing.T) {
		if m := pass(t, options(t, "--networks 4 --hubs 1 --late 2 --late-link fibre")).Merges[0]; len(m.Returns) != 2 {
			t.Errorf("the returns are %v", m.Returns)
		}
	})
}

func TestOnlyAHistoryThatIsTooLongForItsWireMayOutlastThePromise(t *testing.T) {
	for _, c := range []struct{ picture, history, wire, want float64 }{
		{100, 1200, 1000, 100}, {700, 1200, 1000, 700}, {100, 1300, 1000, 1300}, {100, 700, 590, 700},
	} {
		m := Merge{Returns: []Return{{Has: [stages]float64{0, c.picture, c.history}, WireSeconds: c.wire}}}
		if got := m.slowest(); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
