package store_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func (w *world) sever(a, b *machine, cut memnet.Cut) {
	w.net.Cut(a.name, b.name, cut)
	w.net.Cut(b.name, a.name, cut)
}

func (w *world) sent(from, to *network) int64 { return w.net.Bytes(from.gateway.name, to.gateway.name) }

// notes saves reports with so many random bytes each, about things that a format names by number.
func (n *network) notes(count, bytes, things int, format string) {
	random, note := rand.NewChaCha8([32]byte{byte(n.seq)}), make([]byte, bytes)
	var records []record.Record
	for i := range count {
		_, _ = random.Read(note)
		r := n.report("survey", 2, fmt.Sprintf(format, i%things), "open")
		r.Extra = &record.Extra{Note: hex.EncodeToString(note)}
		records = append(records, r)
	}
	n.save(records...)
}

func (n *network) shows(thing string) func() error {
	return func() error {
		_, err := n.api().Fact(n.Context(), thing, "status")
		return err
	}
}

func (n *network) quiet(text string) func() error {
	return func() error {
		if n.alarmed(text)() == nil {
			return fmt.Errorf("an alarm still says %q", text)
		}
		return nil
	}
}

func TestPeersImportForAStoreThatReachesNoGateway(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.await(time.Minute, a.imported(b, time.Time{}))
		w.sever(a.stores[0], a.gateway, memnet.Silent)
		b.populate(600)
		w.await(10*time.Second, a.holds(counts{b.name: 600}))
		w.await(10*time.Second, a.imported(b, b.now()))
		w.await(10*time.Second, a.alarmed(a.stores[0].name+" reaches no gateway"))
		w.sever(a.stores[0], a.gateway, memnet.Whole)
		w.await(10*time.Second, a.quiet("gateway"))
	})
}

func TestAStoreWhosePathTricklesIsPassedOver(t *testing.T) {
	for _, side := range []string{"importer", "exporter"} {
		t.Run(side, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				w.await(time.Minute, a.imported(b, time.Time{}))
				drip := memnet.Path{BytesPerSecond: 150, Fair: true}
				if side == "importer" {
					w.net.Set(a.gateway.name, a.stores[0].name, drip)
				} else {
					w.net.Set(b.stores[0].name, b.gateway.name, drip)
				}
				b.notes(300, 3000, 300, "road/%d")
				w.await(3*time.Minute, a.holds(counts{b.name: 300}))
			})
		})
	}
}

func TestAFullStorePassesOnReadsAndImports(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		w.await(time.Minute, a.imported(b, time.Time{}))
		a.stores[0].disk.SetRoom(0)
		b.populate(600)
		w.await(20*time.Second, a.holds(counts{b.name: 600}))
	})
}

func TestWhatCannotBeStoredIsNotFetched(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		w.cut(a, b, memnet.Reset)
		b.notes(2000, 500, 2000, "road/%d")
		a.stores[3].stop()
		a.stores[4].stop()
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, a.alarmed("too few of this network's replicas"))
		if stalls := a.stores[0].API.Links().Partners[b.name].Stalls; len(stalls) == 0 || w.sent(b, a) > 2000*600 {
			w.Errorf("%d bytes have crossed, and the stalls are %q", w.sent(b, a), stalls)
		}
		a.launch(a.stores[3], a.operator.State.Documents())
		a.launch(a.stores[4], a.operator.State.Documents())
		w.await(time.Minute, a.holds(counts{b.name: 2000}))
		w.await(10*time.Second, a.quiet("no further"))
	})
}

func TestImportPointsMoveWhereTheExporterHasAMajority(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		// A closure is labelled by its own partition. An all-clear rests on them all, as any may hold its twin.
		for i := 0; i < 200; i += 2 {
			a.save(a.report("crew", 2, fmt.Sprint("road/", i), "closed"), a.report("crew", 2, fmt.Sprint("bridge/", i+1), "open"))
		}
		w.await(time.Minute, b.holds(counts{a.name: 200}))
		a.stores[3].stop()
		a.stores[4].stop()
		since, layout := a.now(), a.stores[0].Board.State().Map(a.name)
		w.await(2*time.Minute, b.alarmed("no further"))
		for i := 0; i < 200; i += 2 {
			thing := fmt.Sprint("road/", i)
			p := record.PartitionOf(thing)
			lost := layout.Holds(a.stores[3].name, p) && layout.Holds(a.stores[4].name, p)
			if asOf := b.fact(thing).Imports[a.name].AsOf; asOf.After(since) == lost {
				w.Errorf("%s has lost its majority: %t; its import point is %s, and the stores died at %s", thing, lost, asOf, since)
			}
			if asOf := b.fact(fmt.Sprint("bridge/", i+1)).Imports[a.name].AsOf; asOf.After(since) {
				w.Errorf("an all-clear has the import point %s, and the stores died at %s", asOf, since)
			}
		}
	})
}

func TestAClosurePassesLongNotes(t *testing.T) {
	for name, write := range map[string]func(*network){
		"in one upload": func(n *network) { n.notes(300, 6000, 300, "road/%d") },
		"on one thing":  func(n *network) { n.notes(100, 30_000, 1, "road/%d") },
		"for a minute": func(n *network) {
			for range 240 {
				n.notes(10, 1500, 10, fmt.Sprint("road/", n.seq, "-%d"))
				time.Sleep(250 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.between = memnet.Path{Delay: 45 * time.Millisecond, BytesPerSecond: 30_000, Fair: true}
				a, b := w.pair(3)
				w.await(time.Minute, b.imported(a, time.Time{}))
				write(a)
				time.Sleep(3 * time.Second)
				a.save(a.report("crew", 2, thing, "closed"))
				w.await(8*time.Second, b.shows(thing))
			})
		})
	}
}

func TestLinksSayMergingUntilTheImportPointPassesTheHeal(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 45 * time.Millisecond, BytesPerSecond: 40_000, Fair: true}
		a, b := w.pair(3)
		time.Sleep(20 * time.Second)
		w.cut(a, b, memnet.Reset)
		a.notes(600, 500, 600, "road/%d")
		time.Sleep(2 * time.Second)
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, func() error {
			p := b.stores[0].API.Links().Partners[a.name]
			if p.Link != route.Up || p.Merging {
				return fmt.Errorf("%+v", p)
			}
			return nil
		})
		if held := b.status().Observations[a.name]; held != 600 {
			w.Errorf("the merge is said to be over with %d of 600 reports", held)
		}
	})
}

func TestAWatchMayOfferMoreThanCanBeQueued(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.found("norvale", 1), w.mock("aldmoor")
		w.link(victim, m.network)
		w.boot()
		held := m.seal(1, 0, m.report("crew", 2, thing, "closed"))
		m.push(held)
		w.await(time.Minute, victim.holds(counts{m.name: 1}))
		m.offer(slices.Repeat([]frontier.Span{held.Span}, store.MostWants+1), m.seal(2, 0, m.report("police", 2, thing, "closed")))
		w.await(time.Minute, victim.holds(counts{m.name: 2}))
		w.await(time.Minute, victim.imported(m.network, m.now()))
	})
}

func TestAGatewayCannotAdvanceAnImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, partner := w.found("norvale", 1), w.found("tessaly", 1)
		// It asks about no partition, to have the partner's store give points and no offers.
		calls := http.NewServeMux()
		store.CallWatch.Handle(calls, func(ctx context.Context, req store.WatchRequest, out io.Writer) error {
			gateway := w.net.Start("", partner.operator.Nodes[partner.gateway.name].Identity.Proof.Peer())
			to := rpc.Endpoint{Transport: victim.callsThrough(gateway, partner), URL: "https://honest:1"}
			stream, err := store.CallWatch.Open(ctx, to, store.WatchRequest{Digests: true, Shortfalls: true, Challenge: req.Challenge})
			if err == nil {
				defer stream.Close()
				_, err = io.Copy(out, stream)
			}
			return err
		})
		partner.intercept(calls)
		w.link(victim, partner)
		w.boot()
		w.net.Start("honest", rpc.Peer{}).Serve("1", partner.stores[0].Home)
		partner.populate(10)
		if w.await(time.Minute, victim.alarmed("altered on its way")); victim.imported(partner, time.Time{})() == nil {
			w.Errorf("the import points are %v", victim.status().Imports)
		}
	})
}

func TestHistoriesThatNeverMetAreFound(t *testing.T) {
	for _, holder := range []string{"a replica", "a third network"} {
		t.Run(holder, func(t *testing.T) {
			inWorld(t, func(w *world) {
				victim, forker, third := w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1)
				w.link(victim, third)
				w.boot()
				w.cut(victim, third, memnet.Reset)
				put := func(n *network, m *machine, value string) {
					n.plant(m, forker.seal(1, 0, forker.report("crew", 2, thing, value)))
				}
				if put(victim, victim.stores[0], "closed"); holder == "a replica" {
					put(victim, victim.stores[1], "open")
				} else {
					put(third, third.stores[0], "open")
				}
				w.cut(victim, third, memnet.Whole)
				w.await(8*time.Minute, victim.alarmed("tessaly has signed two histories"))
			})
		})
	}
}

func TestACarriedImportPointOutlivesADisk(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.cut(a, b, memnet.Reset)
		a.populate(40)
		saved := a.now()
		time.Sleep(time.Second)
		b.carryIn(a.carryOut(b, false))
		b.halt()
		b.stores[0].disk = memdisk.New(2, time.Millisecond)
		b.start()
		w.await(time.Minute, b.imported(a, saved))
	})
}

func TestFetchesDoNotStopPackingForGood(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(n, partner)
		w.boot()
		n.save(slices.Repeat([]record.Record{n.report("crew", 2, thing, "open")}, 5000)...)
		w.await(time.Minute, partner.imported(n, n.now()))
		time.Sleep(2 * time.Minute)
		var backup bytes.Buffer
		w.must(n.api().Backup(w.Context(), &backup))
		large := slices.MaxFunc(blocksOf(w, backup.Bytes()), func(a, b *block.Block) int { return a.Span.Len() - b.Span.Len() }).Span
		to := partner.stores[0].Store.Routes.Endpoint(partner.gateway.name, n.name, "")
		for span, most := range map[frontier.Span]time.Duration{endless("nobody", 2, 0): 2 * time.Minute, large: 12 * time.Minute} {
			n.populate(10)
			w.await(most, func() error {
				stream, err := store.CallFetch.Open(w.Context(), to, store.FetchRequest{Spans: []frontier.Span{span}})
				w.must(err)
				defer stream.Close()
				_, _ = io.Copy(io.Discard, stream)
				if time.Sleep(3 * time.Second); n.stores[0].Store.Stats().Unpacked > 0 {
					return fmt.Errorf("nothing is packed while %s is fetched", span)
				}
				return nil
			})
		}
	})
}

func TestANodeOfAnotherReleaseIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		old := w.net.Start("old", rpc.Peer{Network: n.name, Node: "old-store"})
		for _, released := range []string{"1", "2", "3", "4"} {
			r, err := http.NewRequestWithContext(w.Context(), http.MethodPost, "https://"+n.stores[0].name+":1/"+released+"/store/ping", nil)
			w.must(err)
			resp, err := old.RoundTrip(r)
			w.must(err)
			if said, _ := io.ReadAll(resp.Body); !strings.Contains(string(said), "different releases") || rpc.Answered(rpc.ReadError(resp)) {
				w.Errorf("the answer to version %s is %d %s", released, resp.StatusCode, said)
			}
			w.must(resp.Body.Close())
		}
		w.await(5*time.Second, n.alarmed("has refused old-store"))
		w.await(time.Minute, n.quiet("old-store"))
	})
}

func TestASpanThatItsSenderCannotReadHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.withMock()
		m.change(func() {
			m.serve = func(context.Context, frontier.Span, io.Writer) error { return errors.New("input/output error") }
		})
		good := m.seal(2, 0, m.report("crew", 2, thing, "closed"), m.report("police", 2, thing, "closed"))
		m.offer([]frontier.Span{m.seal(1, 0, m.report("crew", 2, thing, "open")).Span}, good)
		w.await(20*time.Second, victim.holds(counts{m.name: 2}))
		w.await(time.Minute, victim.alarmed("input/output error"))
	})
}

func TestASpanThatItsOriginHasLostStopsPaging(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 20 * time.Millisecond, BytesPerSecond: 12 << 10, Fair: true}
		a, b := w.pair(3)
		a.populate(5)
		w.await(time.Minute, b.imported(a, a.now()))
		file := a.backup()
		a.notes(400, 2000, 100, "road/%d")
		time.Sleep(15 * time.Second)
		w.cut(a, b, memnet.Reset)
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)
		w.cut(a, b, memnet.Whole)
		time.Sleep(3 * time.Minute)
		w.await(time.Minute, b.imported(a, a.now()))
		w.must(b.quiet("gets no further")())
	})
}
