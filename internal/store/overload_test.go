package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAFullStoreTakesWarningsAndSaysThatItIsOverloaded(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		m, token := n.stores[0], n.enrol(n.source("hub"))
		var seq atomic.Int64
		post := func(thing, attribute, value string) int {
			body := fmt.Sprintf(`{"boot":"b","observations":[{"seq":%d,"thing":%q,"attribute":%q,"value":%s}]}`, seq.Add(1), thing, attribute, value)
			r, answer := httptest.NewRequestWithContext(w.Context(), http.MethodPost, "/v1/observations", strings.NewReader(body)), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+token)
			m.API.ServeHTTP(answer, r)
			return answer.Code
		}
		m.disk.SetSyncTime(700 * time.Millisecond)
		var rush sync.WaitGroup
		var refused atomic.Int64
		for second := range 45 {
			for i := range 2500 {
				if second%4 == 0 {
					rush.Go(func() {
						if post(fmt.Sprint("gauge/", i), "water_depth_cm", "3") == http.StatusTooManyRequests {
							refused.Add(1)
						}
					})
				}
			}
			time.Sleep(250 * time.Millisecond)
			for _, warning := range [][3]string{{"bridge/1", "status", `"closed"`}, {"Bridge/2", "Status", `"Restricted"`}, {"gauge/1", "water_depth_cm", "31"}, {"bridge/1", "load_limit_t", "3"}} {
				rush.Go(func() {
					if status := post(warning[0], warning[1], warning[2]); status != http.StatusOK {
						w.Errorf("%v gets %d", warning, status)
					}
				})
			}
			if time.Sleep(750 * time.Millisecond); second == 15 {
				w.must(n.quiet("for want of room")())
			}
		}
		w.must(n.alarmed("for want of room")())
		if rush.Wait(); refused.Load() == 0 {
			w.Error("no reading was refused")
		}
		w.await(time.Minute, n.quiet("for want of room"))
	})
}

func TestADiskThatStaysSlowRaisesAnAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		const says = "s over each write"
		n := w.found("norvale", 3)
		w.boot()
		crew, seq := n.sender(w, "crew"), uint64(0)
		report := func(lasting time.Duration) {
			for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second) {
				seq++
				results, err := crew("b", closureOf(seq, "bridge/1", nil))
				if w.must(err); !results[0].Saved() {
					w.must(errors.New(results[0].Error))
				}
			}
		}
		n.stores[2].disk.SetSyncTime(2 * time.Second)
		report(20 * time.Second)
		w.must(n.quiet(says)())
		report(30 * time.Second)
		w.must(n.alarmed(says)())
		n.stores[2].disk.SetSyncTime(time.Millisecond)
		report(15 * time.Second)
		w.must(n.quiet(says)())
	})
}
