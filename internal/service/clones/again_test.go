package clones_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memcluster"
)

func TestAWarningIsLookedAtAgainOnceAMajorityIsBack(t *testing.T) {
	memcluster.Run(t, 5, func(c *memcluster.Cluster) {
		const thing = "bridge/1"
		front := slices.IndexFunc(c.Stores, func(m *memcluster.Machine) bool { return !store.Holds(m.Store, record.PartitionOf(thing)) })
		c.Check(errors.Join(c.Stores[front].Store.Save(c.Context(), []record.Record{*report("b", thing, 9, "open").Record})...))
		back := time.Now().Add(2 * time.Second)
		c.Stores[front].Refuse(func(_, method string) bool {
			return strings.HasSuffix(method, "clones/look") && time.Now().Before(back)
		})
		if r := look(c, front, "b", thing, 1, "closed"); r.Refusal == "" {
			c.Errorf("the closure is let through beside its clone's all-clear: %v", r.Unchecked)
		}
	})
}

func TestAWarningWhoseLooksKeepFailingIsEndedByNoClone(t *testing.T) {
	memcluster.Run(t, 5, func(c *memcluster.Cluster) {
		const thing = "bridge/1"
		front := slices.IndexFunc(c.Stores, func(m *memcluster.Machine) bool { return !store.Holds(m.Store, record.PartitionOf(thing)) })
		c.Check(errors.Join(c.Stores[front].Store.Save(c.Context(), []record.Record{*report("b", thing, 9, "open").Record})...))
		c.Stores[front].Refuse(func(_, method string) bool { return strings.HasSuffix(method, "clones/look") })
		r := look(c, front, "b", thing, 1, "closed")
		knownissue.Shows(c.T, "unchecked-closure-waits-for-its-sender", r.Urgent && r.Refusal == "", "the closure is to be saved under a lower number than its clone's all-clear")
	})
}

func TestAnAllClearIsTakenAfterAPowerCutFromWhichOneStoreDoesNotReturn(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		for _, m := range c.Stores {
			m.Stop()
		}
		c.Start(c.Stores[0])
		c.Start(c.Stores[1])
		time.Sleep(15 * time.Second)
		r := look(c, 0, "b", "bridge/1", 1, "open")
		knownissue.Shows(c.T, "unconfirmed-network-keeps-reports-waiting", r.Unchecked != nil, "it gets %v", r.Unchecked)
	})
}
