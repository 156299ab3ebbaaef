package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// The favourite is paused, and so the client compares it with other stores, the first of which is no help.
func TestASilentStoreIsComparedWithAnyThatAnswers(t *testing.T) {
	for _, c := range []struct {
		name        string
		second      condition
		delay, most time.Duration
	}{
		{"each answer comes after the next probe has left", paused, 600 * time.Millisecond, 3500 * time.Millisecond},
		{"the second store refuses connections", dead, 0, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := newNetwork(t)
			var urls []string
			for i := range 24 {
				urls = append(urls, fmt.Sprint("http://s", i))
			}
			client, err := New(Config{URLs: urls, Transport: n})
			if err != nil {
				t.Fatal(err)
			}
			favourite := client.pick(nil)
			n.delay = c.delay
			n.set(paused, favourite.url.Host)
			n.set(c.second, client.pick([]*store{favourite}).url.Host)
			if took, err := timedReport(client); err != nil || took > c.most {
				t.Errorf("%s: took %v, want at most %v: %v", c.name, took, c.most, err)
			}
		})
	}
}
