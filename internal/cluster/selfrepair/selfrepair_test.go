package selfrepair

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

// A network is one Board and one Monitor for all its stores. Both are as slow as they are with a store dead.
type network struct {
	mu    sync.Mutex
	state *metadata.State
	dead  []string
	since time.Time
	polls atomic.Int64
}

func (n *network) State() *metadata.State {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

func (n *network) Publish(_ context.Context, docs ...metadata.Document) (err error) {
	defer time.Sleep(4 * time.Second)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.state, err = n.state.Add(docs...)
	return err
}

func (n *network) Silent() map[string]time.Duration {
	silent := map[string]time.Duration{}
	for _, store := range n.dead {
		if !n.State().Map("norvale").Repaired() {
			silent[store] = time.Since(n.since)
		}
	}
	return silent
}

func (n *network) Poll(_ context.Context, maps ...*placement.Map) condition.Reports {
	defer time.Sleep(condition.PollTimeout)
	n.polls.Add(1)
	reports, silent := condition.Reports{}, n.Silent()
	for _, store := range maps[0].Stores {
		if !slices.Contains(n.dead, store.Name) {
			reports[store.Name] = &condition.Report{Map: maps[0].ID, LastRepair: n.State().LastRepair(), Sound: true, Silent: silent}
		}
	}
	return reports
}

// loseZone runs the repairers of twelve stores for a time, but for those of one zone.
func loseZone(t *testing.T, zones int, after, lasts time.Duration) *network {
	n := &network{since: time.Now()}
	var specs []admin.Spec
	for i := range 12 {
		name := fmt.Sprint("s", i)
		specs = append(specs, admin.Spec{Name: name, Role: trust.RoleStore, Zone: fmt.Sprint("z", i%zones), Address: name + ":1", URL: "https://" + name + ":2"})
		if i%zones == 0 {
			n.dead = append(n.dead, name)
		}
	}
	operator, err := admin.New("norvale", 3, specs...)
	if err != nil {
		t.Fatal(err)
	}
	n.state = operator.State
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	var running sync.WaitGroup
	for name, node := range operator.Nodes {
		if r := (&Repairer{Identity: node.Identity, Board: n, Monitor: n, Log: slog.New(slog.DiscardHandler), After: after}); !slices.Contains(n.dead, name) {
			running.Go(func() { r.Run(ctx) })
		}
	}
	running.Wait()
	return n
}

func TestRepairersKeepTheStatedTimeAndPollSeldom(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		zones        int
		after, lasts time.Duration
		repaired     bool
		mostPolls    int64
	}{
		"before the time":            {4, DefaultAfter, DefaultAfter - time.Second, false, 0},
		"a tenth later":              {4, DefaultAfter, DefaultAfter*11/10 + 10*time.Second, true, 9},
		"all at once":                {4, time.Second, 10 * time.Second, true, 18},
		"an hour with no zone spare": {3, DefaultAfter, DefaultAfter + time.Hour, false, 9 * 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := loseZone(t, c.zones, c.after, c.lasts)
			if m := n.State().Map("norvale"); m.Repaired() != c.repaired || n.polls.Load() > c.mostPolls {
				t.Errorf("%s: map %s is in force after %d polls", name, m.ID, n.polls.Load())
			}
		})
	}
}
