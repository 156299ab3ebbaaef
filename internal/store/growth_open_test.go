package store_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func TestOneSourceCannotFillTheDiskThatOthersNeed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		source := func(name string, grade int) func(seq int, note string) bool {
			c := n.client(n.enrol(client.Enrolment{Name: name, Authority: name, Level: treaty.ExampleLevel(n.name, grade)}), n.stores...)
			return func(seq int, note string) (saved bool) {
				ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
				defer cancel()
				receipt, err := c.Report(ctx, &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
					{Seq: uint64(seq), Thing: thing, Attribute: "status", Value: client.Text("closed"), Note: note},
				}})
				return err == nil && receipt.Results[0].Saved()
			}
		}
		flooder, crew := source("flooder", 0), source("crew", 2)
		if !crew(1, "") {
			w.Fatal("nothing is saved on an empty disk")
		}
		n.stores[0].disk.SetRoom(1 << 20)
		seq, noise := 1, rand.NewChaCha8([32]byte{})
		for _, size := range []int{15_000, 1000, 0} {
			for note := make([]byte, size); seq < 1000; seq++ {
				if _, _ = noise.Read(note); !flooder(seq, hex.EncodeToString(note)) {
					break
				}
			}
			seq++
		}
		if !crew(2, "the deck is under water") {
			w.Errorf("after %d reports from one source, a crew's closure is not saved", seq)
		}
	})
}

func TestASourceIsRationedOnlyOnceMostDisksAreShort(t *testing.T) {
	for short := 1; short <= 2; short++ {
		t.Run(fmt.Sprint(short), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				for _, m := range n.stores[:short] {
					m.disk.SetRoom(200_000)
				}
				hub := n.client(n.enrol(client.Enrolment{Name: "hub", Authority: "hub", Level: treaty.ExampleLevel(n.name, 0)}), n.stores[0])
				rationed := func(seq int) bool {
					time.Sleep(time.Second)
					receipt, err := hub.Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
						{Seq: uint64(seq), Thing: thing, Attribute: "status", Value: client.Text("open"), Note: strings.Repeat("x", 30_000)},
					}})
					w.must(err)
					return strings.Contains(receipt.Results[0].Error, "nearly full") && receipt.Results[0].Retry
				}
				seq := 1
				for seq < 30 && !rationed(seq) {
					seq++
				}
				if (seq < 30) != (short == 2) {
					w.Fatalf("with %d disks short, %d reports are saved", short, seq-1)
				}
				n.stores[1].disk.SetRoom(-1)
				if rationed(30); rationed(30) {
					w.Error("it is still rationed once there is room")
				}
			})
		})
	}
}

func TestAPageOfTheQueueDoesNotReadEveryPairOfTwins(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		var sent atomic.Int64
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if asksAfterIDs(r) {
					r.Body = countedBody{r.Body, &sent}
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		cost := func(from, to int) int64 {
			var records []record.Record
			for i := from; i < to; i++ {
				records = append(records, n.report("crew", 2, fmt.Sprint("road/a", i), "open"), n.report("crew", 2, fmt.Sprint("road/A", i), "open"))
			}
			n.save(records...)
			time.Sleep(5 * time.Second)
			_, err := n.at(n.stores[0]).Contested(w.Context(), client.Limit(1)) // which judges the new pairs
			w.must(err)
			for i := range 20 { // enough that some have a twin at another store
				n.save(n.report("crew", 2, fmt.Sprint("road/a", i), "open"), n.report("crew", 2, fmt.Sprint("road/A", i), "open"))
			}
			sent.Store(0)
			page, err := n.at(n.stores[0]).Contested(w.Context(), client.Limit(1))
			if w.must(err); page.Total != 0 {
				w.Fatalf("%d twins that agree are queued", page.Total)
			}
			return sent.Load()
		}
		few, many := cost(0, 20), cost(20, 400)
		if few == 0 || many > 2*few {
			w.Errorf("an empty queue asks peers for %d bytes of names with 20 pairs, and %d with 400", few, many)
		}
	})
}

func TestManyTwinsAreReadAPartAtATime(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		var mu sync.Mutex
		var all, largest int64
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				var sent atomic.Int64
				if asksAfterIDs(r) {
					r.Body = countedBody{r.Body, &sent}
				}
				next.ServeHTTP(out, r)
				mu.Lock()
				defer mu.Unlock()
				all, largest = all+sent.Load(), max(largest, sent.Load())
			})
		}
		w.boot()
		var records []record.Record
		for i := range 15_000 {
			records = append(records, n.report("crew", 2, fmt.Sprint("road/a", i), "open"), n.report("crew", 2, fmt.Sprint("road/A", i), "open"))
		}
		n.save(records...)
		_, err := n.at(n.stores[0]).Contested(w.Context(), client.Limit(1))
		w.must(err)
		mu.Lock()
		defer mu.Unlock()
		if all == 0 || largest > all/8 {
			w.Errorf("one call asks for %d of %d bytes of names", largest, all)
		}
	})
}

func asksAfterIDs(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "query/members") || strings.HasSuffix(r.URL.Path, "query/guests")
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}
