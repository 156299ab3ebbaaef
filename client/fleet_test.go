package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestClientsOfALargeBusyNetworkKeepToTheirStoresAndProbeFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		var urls []string
		for i := range 97 {
			urls = append(urls, fmt.Sprint("http://s", i))
		}
		must(t, c.learn(urls))
		stores, favourite := *c.stores.Load(), c.pick(nil)
		doubt := func(some []*store) {
			for _, s := range some {
				n.set(paused, s.url.Host)
				s.shun()
			}
		}
		doubt(append(stores[:30:30], favourite))
		const span = time.Minute
		for start := time.Now(); time.Since(start) < span; time.Sleep(100 * time.Millisecond) {
			if c.pick(nil).shunned.Load() {
				t.Fatal("it picked a shunned store, with most of them well")
			}
		}
		if time.Sleep(probeTimeout); n.probes == 0 || n.probes > 8 {
			t.Errorf("%d probes in %v; want a few, of its own favourite", n.probes, span)
		}
		if doubt(stores[:80]); c.pick(nil) != favourite {
			t.Error("with most stores shunned, it joined the crowd at the rest")
		}
	})
}

func TestAFullStoreDoesNotEndAnAttemptThatIsUnderWayElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		first := c.pick(nil).url.Host
		n.set(full, "a", "b", "c")
		n.set(slow, first)
		// Its probes get no answer, so the client tries another store too.
		time.AfterFunc(time.Millisecond, func() { n.set(paused, first) })
		if _, err := timedReport(c); err != nil || n.writes[first] != 1 || n.sent() < 2 {
			t.Errorf("the report was sent to %v, first to %s: %v", n.writes, first, err)
		}
	})
}
