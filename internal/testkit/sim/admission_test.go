package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
)

// The last of three networks in a row is admitted in mid-story. It and the hub keep declining the first one's vaults, and taking them up again.
// An import point that does not name that kind as partial must cover it, and in the end the newcomer must hold everything.
func TestANewcomerThatDeclinesAKindUnderFaults(t *testing.T) {
	eachSeed(t, "1-1", func(w *world) {
		r := w.random
		if r.IntN(3) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		w.build(joiner, small)
		origin, hub, newcomer := w.networks[0], w.networks[1], w.networks[2]
		text, err := origin.operator.Draft()
		w.must(err)
		text = fmt.Appendf(bytes.Replace(text, []byte("\nurgent = "), []byte("\noptional = [\"vault\"]\nurgent = "), 1),
			"\n[admission]\nregistrars = [%q]\nneeds = 1\nhighest_class = \"trained\"\n", hub.name)
		w.must(admin.Agree(text, origin.operator, hub.operator))
		origin.publish()
		things := slices.Clone(w.things)
		for i := range w.things {
			things = append(things, fmt.Sprint("vault/", i))
		}

		d, joinAt, declined := origin.enrol(true), r.IntN(4), map[*network]bool{}
		toggle := func(n *network) {
			declined[n] = !declined[n]
			w.note("decline", "network", n.name, "declined", declined[n])
			doc, err := metadata.NewDecline(n.operator.State, n.operator.Root, "vault", declined[n])
			w.must(err)
			w.must(n.operator.Add(doc))
			n.publish()
		}
		var marks []savedBy
		for step := range 14 {
			if step == joinAt {
				w.must(newcomer.operator.Join(text, nil))
				_, err := hub.operator.Admit(newcomer.operator.Public()...)
				w.must(err)
				w.must(newcomer.operator.Adopt(hub.operator.Public()...))
				hub.publish()
				toggle(newcomer)
			} else if step > joinAt && r.IntN(3) == 0 {
				toggle(oneOf(r, hub, newcomer, newcomer))
			}
			w.inflict(oneOf(r, faults...), oneOf(r, w.networks...), between(r, 0, oneOf(r, time.Second, 5*time.Second)))
			if d.inventOn(things, 10); d.flush() == nil {
				if now, err := origin.operatorClient().Time(w.ctx); err == nil {
					marks = append(marks, savedBy{now.Era, now.Latest, len(w.history.reports)})
				}
			}
			for range 1 + r.IntN(8) {
				newcomer.checkCovered(origin, marks)
				w.sleep(between(r, 0, time.Second))
			}
		}
		w.faults.Wait()
		w.must(w.await(time.Minute, d.flush))
		if declined[newcomer] {
			toggle(newcomer)
		}
		if err := w.await(promised, func() error {
			if whole := newcomer.checkCovered(origin, marks); !whole {
				return fmt.Errorf("the vaults are still partial at %s", newcomer.name)
			}
			return newcomer.holdsOnly(func(string) bool { return true })
		}); err != nil {
			w.history.broke("P2", "%v", err)
		}
	})
}

// savedBy says that so many of the history's reports had been saved by a time of their network's.
type savedBy struct {
	era     string
	at      time.Time
	reports int
}

// checkCovered holds a network to its import point of an origin, and reports whether it has one that leaves out no kind.
func (n *network) checkCovered(origin *network, marks []savedBy) bool {
	status, err := n.operatorClient().Status(n.w.ctx)
	if err != nil {
		return false
	}
	point, held := status.Imports[origin.name], map[client.ID]bool{}
	if point.AsOf == nil || len(point.Partial) > 0 || n.operatorClient().Observations(n.w.ctx, func(o *client.Saved) error {
		held[o.ID] = true
		return nil
	}) != nil {
		return false
	}
	for _, mark := range marks {
		for _, r := range n.w.history.reports[:mark.reports] {
			if mark.era == point.Era && point.AsOf.After(mark.at) && !r.HomeOnly && !held[r.id] {
				n.w.history.broke("P5", "%s lacks %v on %q, which its import point covers", n.name, r.key, r.Thing)
				return true
			}
		}
	}
	return true
}
