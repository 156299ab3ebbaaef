package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func manyStores(t *testing.T) (*pretendNetwork, *Client) {
	n, _ := newNetwork(t)
	var urls []string
	for i := range 24 {
		urls = append(urls, fmt.Sprint("http://s", i))
	}
	c, err := New(Config{URLs: urls, Transport: n})
	if err != nil {
		t.Fatal(err)
	}
	return n, c
}

func TestAnUploadLeavesAStoreThatKeepsRefusingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := manyStores(t)
		favourite := c.pick(nil)
		for range 5 {
			n.set(full, favourite.url.Host)
			time.AfterFunc(time.Second/2, func() { n.set(well, favourite.url.Host) })
			if err := sendBacklog(t.Context(), c); err != nil || c.pick(nil) != favourite {
				t.Fatalf("it left a store that was full for a moment: %v", err)
			}
		}
		n.set(full, favourite.url.Host)
		// It may draw the same store again, so it gets as long as a device would give it.
		for range 3 {
			if sendBacklog(t.Context(), c) == nil {
				return
			}
		}
		t.Error("it still waits for one full store among 23 idle ones")
	})
}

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
			n, client := manyStores(t)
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
