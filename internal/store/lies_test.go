package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memnet"
)

// The drive's blocks have later reports too, and so reach past the summary.
func TestASummaryIsComparedWithAHistoryOnADrive(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(time.Hour)
				origin, n := w.apart(4, 1000)
				for _, m := range origin.stores {
					m.Store.Falsify(func(r *record.Record) {
						if lies {
							r.Value = record.TextValue("restricted")
						}
					})
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(10 * time.Second)
				if w.cut(origin, n, memnet.Reset); !n.status().OnSummary() {
					w.Fatal("no summary stands")
				}
				origin.storm(4, 200)
				n.carryIn(origin.carryOut(n, false))
				if time.Sleep(time.Minute); lies {
					w.must(n.alarmed("signed a summary")())
				} else {
					n.findsHonest()
				}
			})
		})
	}
}

// rush keeps the stores that are running from comparing summaries, until a few seconds after calm is called.
func (n *network) rush() (calm func()) {
	ctx, calm := context.WithCancel(n.Context())
	for _, m := range n.stores {
		s := m.Store
		go func() {
			for s.Rush(); host.Sleep(ctx, 100*time.Millisecond); {
				s.Rush()
			}
		}()
	}
	return calm
}

// movedBeforeComparing has every replica of a summary give up its partition, after the history has come and before the two are compared.
func (w *world) movedBeforeComparing(alter func(*record.Record)) (n *network, former []*machine) {
	w.lingering(20 * time.Second)
	origin, n := w.apart(4, 100)
	for _, m := range origin.stores {
		m.Store.Falsify(alter)
	}
	former = n.stores
	defer n.rush()()
	w.cut(origin, n, memnet.Whole)
	w.await(15*time.Second, n.reflects(origin, origin.now()))
	w.await(time.Minute, n.imported(origin, origin.now()))
	for _, m := range n.add(3, former[0].name, former[1].name, former[2].name) {
		n.install(m)
	}
	n.settle(2)
	time.Sleep(10 * time.Second)
	return n, former
}

func TestALieIsFoundOutThoughItsPartitionHasMoved(t *testing.T) {
	inWorld(t, func(w *world) {
		n, former := w.movedBeforeComparing(func(r *record.Record) { r.Value = record.TextValue("restricted") })
		for _, m := range former {
			if m.Board.State().HasHandedOver(m.name) {
				w.Errorf("%s may be switched off, with a summary still to compare", m.name)
			}
		}
		w.await(time.Minute, n.alarmed("signed a summary"))
		w.await(time.Minute, func() error {
			for _, m := range former {
				if !m.Board.State().HasHandedOver(m.name) || m.Store.Strays() > 0 {
					return fmt.Errorf("%s has yet to give everything up", m.name)
				}
			}
			return nil
		})
	})
}

func TestAStoreThatHasDroppedAPartitionAccusesNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		n, former := w.movedBeforeComparing(func(*record.Record) {})
		if former[0].Store.DropAndCompare() == 0 {
			w.Fatal("no summary was due")
		}
		time.Sleep(time.Minute)
		n.findsHonest()
		w.must(n.raised("summary_unproven", false)())
	})
}
