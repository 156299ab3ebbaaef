package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A largeNetwork is a pretendNetwork of 256 stores, in which partition p is on store p and the next two.
type largeNetwork struct {
	*pretendNetwork
	Partitions
	reads sync.Map // thing -> the last *http.Request
}

func newLargeNetwork(t *testing.T) (*largeNetwork, *Client) {
	small, _ := newNetwork(t)
	n := &largeNetwork{pretendNetwork: small}
	n.delay = time.Millisecond
	for p := range record.Partitions {
		n.URLs = append(n.URLs, fmt.Sprint("http://s", p))
		n.Replicas = append(n.Replicas, []int{p, (p + 1) % record.Partitions, (p + 2) % record.Partitions})
	}
	c, err := New(Config{URLs: n.URLs, Transport: n})
	must(t, err)
	return n, c
}

func (n *largeNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	var body any = n.Partitions
	if r.URL.Path == "/v1/fact" {
		n.reads.Store(r.URL.Query().Get("thing"), r)
		body = answer.Freshness{Imports: map[string]answer.Import{"tessaly": {}}}
	} else if r.URL.Path != "/v1/partitions" {
		return n.pretendNetwork.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(body)
	return w.Result(), err
}

// reportOn makes one write about each of so many things, and returns the longest that one took.
func reportOn(t *testing.T, c *Client, things int, gap time.Duration) (slowest time.Duration) {
	for i := range things {
		start := time.Now()
		_, err := c.Report(context.Background(), &Batch{Header: Header{Boot: "b"}, Observations: []Observation{{Seq: 1, Thing: fmt.Sprint("road/", i), Attribute: "status", Value: Text("open")}}})
		must(t, err)
		slowest = max(slowest, time.Since(start))
		time.Sleep(gap)
	}
	return slowest
}

func TestOnlyABusyClientRoutesByPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newLargeNetwork(t)
		if reportOn(t, c, 600, 200*time.Millisecond); len(n.writes) != 1 {
			t.Errorf("a device called %d stores", len(n.writes))
		}
		reportOn(t, c, 1100, 0)
		clear(n.writes)
		reportOn(t, c, 600, 0)
		favourite := slices.Index(*c.stores.Load(), c.pick(nil))
		for i := range 600 {
			thing := fmt.Sprint("road/", i)
			to := int(record.PartitionOf(thing))
			if n.writes[fmt.Sprint("s", to)]--; n.writes[fmt.Sprint("s", to)] < 0 {
				t.Fatalf("%s was not sent to its writer", thing)
			}
			if slices.Contains(n.Replicas[to], favourite) {
				to = favourite
			}
			_, err := c.Fact(t.Context(), thing, "status")
			must(t, err)
			last, _ := n.reads.Load(thing)
			if r := last.(*http.Request); r.Host != fmt.Sprint("s", to) {
				t.Fatalf("%s was read at %s; want store %d", thing, r.Host, to)
			}
		}
	})
}

func TestARouteToAnIllStoreCostsLittleTime(t *testing.T) {
	for _, ill := range []condition{dead, paused, minority} {
		synctest.Test(t, func(t *testing.T) {
			n, c := newLargeNetwork(t)
			reportOn(t, c, 600, 0)
			writer := fmt.Sprint("s", int(record.PartitionOf("road/0")))
			n.set(ill, writer)
			if slowest := reportOn(t, c, 600, 0); slowest > 150*time.Millisecond {
				t.Errorf("a write took %v beside a store in condition %d", slowest, ill)
			}
			n.set(well, writer)
			clear(n.writes)
			if reportOn(t, c, 2000, 10*time.Millisecond); n.writes[writer] == 0 {
				t.Errorf("a store that had been in condition %d never got its writes back", ill)
			}
		})
	}
}
