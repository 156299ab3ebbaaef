package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/service/backup"
)

func (n *network) isReady(m *machine) bool {
	r, err := http.NewRequestWithContext(n.Context(), http.MethodGet, "https://"+m.name+":2/readyz", nil)
	n.must(err)
	resp, err := n.clients.RoundTrip(r)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

// An orchestrator stops the next store the moment that one is ready, and so must find it confirmed.
func TestAStoreIsReadyOnlyOnceItCanStandInForAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 3, "bridge/1", "open"))
		time.Sleep(10 * time.Second)
		for turn := range 6 {
			m := n.stores[turn%3]
			m.stop()
			if fact := n.fact("bridge/1"); !fact.Clear {
				w.Fatalf("in turn %d, with %s stopped: %+v", turn, m.name, fact)
			}
			n.launch(m, n.operator.State.Documents())
			for began := time.Now(); !n.isReady(m); time.Sleep(time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					w.Fatalf("%s is not ready", m.name)
				}
			}
		}
	})
}

func TestAStoreRefusesTheDirectoryOfALaterClusterVersion(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		m, raise := n.stores[0], metadata.NewClusterVersion(n.operator.Root, version.Newest+1)
		m.stop()
		_, err := node.New(node.Config{Identity: n.identity(), Documents: append(n.operator.State.Documents(), raise), Disk: m.disk.Mount(), Log: m.Store.Log})
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("cluster version ", version.Newest+1)) {
			w.Errorf("it opens with %v", err)
		}
	})
}

func TestABackupEndsTheAlarmOfAnOldOne(t *testing.T) {
	inWorld(t, func(w *world) {
		const day = 24 * time.Hour
		n := w.found("norvale", 3)
		w.boot()
		// The days pass with the nodes stopped, since simulating them would take long.
		state := n.state()
		watch := backup.AgeAlarms(func() *metadata.State { return state })
		for i, step := range []struct {
			backUp bool
			wait   time.Duration
			says   string
		}{{false, 8 * day, ""}, {false, 2 * day, "No backup"}, {true, 8 * day, ""}, {false, 2 * day, "The last backup"}, {true, 0, ""}} {
			if step.backUp {
				n.start()
				n.backup()
				time.Sleep(time.Minute)
				state = n.stores[i%3].Board.State()
			}
			n.halt()
			time.Sleep(step.wait)
			if said := watch()["backup"]; !strings.HasPrefix(said, step.says) || (said == "") != (step.says == "") {
				w.Errorf("after step %d, the alarm says %q", i, said)
			}
		}
	})
}
