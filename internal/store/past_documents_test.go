package store_test

import (
	"bytes"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// depth returns a report of so many centimetres of water.
func (n *network) depth(source, thing string, cm int64) record.Record {
	r := n.report(source, 2, thing, "")
	r.Attribute, r.Value = "water_depth_cm", record.NumberValue(cm, 0)
	return r
}

// sign has a network sign a treaty, and tells nobody else.
func (n *network) sign(text []byte) {
	n.sync()
	n.must(n.operator.Sign(text))
	n.sync()
}

func TestAMergeOfDocumentsAloneListsWhatTheyChanged(t *testing.T) {
	for name, c := range map[string]struct {
		before, during func(a, b *network, treaty []byte)
		want           string
	}{
		"a revocation": {
			func(_, b *network, _ []byte) { b.save(b.report("faulty", 2, "road/1", "closed")) },
			func(_, b *network, _ []byte) { b.must(b.stores[0].Store.Revoke(b.Context(), "faulty", true, true)) },
			answer.ChangeHazardEnded,
		},
		"a treaty's last signature": {
			func(a, _ *network, treaty []byte) { a.save(a.depth("crew", "road/1", 25)); a.sign(treaty) },
			func(_, b *network, treaty []byte) { b.sign(treaty) },
			answer.ChangeHazardBegan,
		},
		"a crossing that measures a power cut": {
			func(_, b *network, _ []byte) { b.save(b.report("crew", 2, "road/1", "closed")) },
			func(a, _ *network, _ []byte) {
				a.halt()
				a.leap(10 * time.Hour)
				a.start()
				a.save(a.report("crew", 2, "road/1", "open"))
			},
			answer.ChangeCleared,
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(1)
				text, err := a.operator.Draft()
				w.must(err)
				text = bytes.Replace(text, []byte("hazard_at = 30"), []byte("hazard_at = 20"), 1)
				c.before(a, b, text)
				time.Sleep(15 * time.Second)
				w.cut(a, b, memnet.Reset)
				time.Sleep(5 * time.Second)
				c.during(a, b, text)
				time.Sleep(10 * time.Second)
				healed := a.now()
				w.cut(a, b, memnet.Whole)
				if m, changes := a.lastMerge(healed); len(changes) != 1 || changes["road/1"] != c.want {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

func TestARestartThatChangesNoFactIsNoMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		time.Sleep(10 * time.Second)
		for _, n := range []*network{a, b} {
			n.cutPower()
			a.save(a.report("crew", 2, thing, "open"))
			time.Sleep(30 * time.Second)
		}
		if page, err := a.api().Merges(w.Context()); err != nil || len(page.Merges) > 0 {
			w.Errorf("the merges are %+v, %v", page, err)
		}
	})
}

// The folder that retires the partner's key lacks the crossing and the revocation that the key has signed.
func TestThePastOutlivesTheDocumentsThatARetirementVoids(t *testing.T) {
	for name, seen := range map[string]bool{"while the stores run": true, "from the folders of stores that are off": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				b, a := w.pair(1)
				w.cut(a, b, memnet.Reset)
				b.cutPower()
				b.save(b.report("crew", 2, thing, "closed"))
				w.must(b.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
				time.Sleep(5 * time.Second)
				w.cut(a, b, memnet.Whole)
				time.Sleep(30 * time.Second)
				then := map[*network]time.Time{a: a.now(), b: b.now()}
				time.Sleep(15 * time.Second)
				w.must(b.operator.Rekey(b.stores[0].name))
				b.cutPower()
				time.Sleep(15 * time.Second)
				_, err := b.operator.Retire(b.stores[0].name, true)
				if w.must(err); seen {
					b.publish(b.operator.State.Documents()...)
					time.Sleep(15 * time.Second)
				}
				b.cutPower()
				time.Sleep(15 * time.Second)
				a.cutPower()
				time.Sleep(15 * time.Second)
				for n, at := range then {
					f, err := n.api().Fact(w.Context(), thing, "status", client.KnownAt(at))
					if err != nil || !f.Hazard || f.Known.Unsure != (n == b && !seen) {
						w.Errorf("%s had %+v, %v", n.name, f, err)
					}
				}
				if m, changes := a.lastMerge(time.Time{}); changes[thing] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}
