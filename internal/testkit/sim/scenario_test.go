package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/testkit/memnet"
)

// scenario tells a story between two small networks, a and b, with one device
// each, and then checks that they converge. The -seeds flag, if set, varies it.
func scenario(t *testing.T, story func(w *world, a, b *network)) {
	scenarioIn(t, pair, func(w *world) { story(w, w.networks[0], w.networks[1]) })
}

func scenarioIn(t *testing.T, top topology, story func(w *world)) {
	eachSeed(t, "1", func(w *world) {
		w.build(top, small)
		for _, n := range w.networks {
			n.enrol(true).report(5)
		}
		story(w)
		w.converge()
	})
}

// suffer inflicts the named fault and waits for it to heal.
func (n *network) suffer(name string, lasts time.Duration) {
	n.w.inflict(faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })], n, lasts)
	n.w.faults.Wait()
}

// underLoad inflicts each fault on each network in turn, while clients work.
func underLoad(t *testing.T, names ...string) {
	scenario(t, func(w *world, _, _ *network) {
		defer w.load()()
		for _, name := range names {
			for _, n := range w.networks {
				w.sleep(2 * time.Second)
				n.suffer(name, 3*time.Second)
			}
		}
	})
}

func (n *network) fact(thing, attribute string) *client.Fact {
	fact, err := n.reader(n.allStores()...).Fact(n.w.ctx, thing, attribute)
	n.w.must(err)
	return fact
}

func status(thing, value string) client.Observation {
	return client.Observation{Thing: thing, Attribute: "status", Value: client.Text(value)}
}

func (d *device) say(observations ...client.Observation) {
	w := d.network.w
	w.must(d.Sync(w.ctx))
	d.observe(observations...)
	w.must(w.await(time.Minute, d.flush))
}

func TestWipedStoreRefillsAndWritesAgain(t *testing.T) { underLoad(t, "wipe") }

// The moment that it says so, a refilled store counts toward a majority, even after a power cut.
func TestRefilledStoreIsNotDoubtedAgain(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		refilled, absent := a.stores[2], a.stores[1]
		w.sleep(2 * time.Second)
		refilled.stop(false)
		refilled.disk.Restore(nil)
		refilled.start()
		for w.sleep(time.Millisecond) && a.ready() != nil {
			continue
		}
		for _, m := range a.stores {
			m.stop(true)
		}
		a.stores[0].start()
		refilled.start()
		a.devices[0].observe(status(w.things[0], "open"))
		w.must(w.await(20*time.Second, a.devices[0].flush))
		absent.start()
	})
}

func TestRestoredStoreKeepsBothTails(t *testing.T) { underLoad(t, "roll back") }

func TestPowerCutToEveryStoreLosesNothing(t *testing.T) {
	underLoad(t, "site power cut", "blackout on saved")
}

func TestDamagedFilesHealFromPeers(t *testing.T) { underLoad(t, "flip bits", "truncate", "delete") }

func TestBrokenClocksKeepIntervalsTrue(t *testing.T) { underLoad(t, "freeze", "drift", "step clock") }

func TestRetriesCountOnce(t *testing.T) { underLoad(t, "lost replies", "lossy home") }

func TestMinorityFaultsStopNothing(t *testing.T) {
	underLoad(t, "kill", "power cut", "pause", "isolate", "full disk")
}

func TestCrashesDuringPacking(t *testing.T) { underLoad(t, "crash in a sync", "crash in a sync") }

func TestCrashesDuringImport(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.cutLinks(memnet.Reset)
		a.devices[0].report(1000)
		w.cutLinks(memnet.Whole)
		for range 12 {
			w.sleep(between(w.random, 0, 1500*time.Millisecond))
			oneOf(w.random, a, b, b).suffer(oneOf(w.random, "kill gateway", "power cut", "site power cut"), 0)
		}
	})
}

func TestBacklogFlowsWithNoFurtherWrite(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.cutLinks(memnet.Silent)
		for _, n := range []*network{a, b} {
			n.devices[0].report(200)
			n.suffer("site power cut", time.Second)
		}
		w.cutLinks(memnet.Whole)
	})
}

func TestMonthLongCutLosesNothingAndEndsAtOnce(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.converge()
		w.cutLinks(memnet.Silent)
		for range 3 {
			w.advance(10 * 24 * time.Hour)
			w.sleep(30 * time.Second)
			a.devices[0].report(20)
			b.devices[0].report(20)
		}
		if point := a.fact(w.history.reports[0].Thing, w.history.reports[0].Attribute).Imports[b.name]; point.Link != route.Down || point.AsOf == nil {
			w.t.Errorf("during the cut, an answer is labelled %+v", point)
		}
		w.cutLinks(memnet.Whole)
		before := w.linkBytes()
		if w.sleep(2 * time.Second); w.linkBytes() == before {
			w.t.Error("no byte moved within two seconds")
		}
	})
}

func TestFullDisksRefuseWritesOpenly(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		over := a.trouble(a.stores...)
		for _, m := range a.stores {
			m.disk.SetRoom(0)
		}
		if a.devices[0].invent(500); a.devices[0].flush() == nil {
			w.t.Error("full disks saved 500 reports")
		}
		for _, m := range a.stores {
			m.disk.SetRoom(-1)
		}
		over()
	})
}

func TestSlowFlappingLinkConverges(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.cutLinks(memnet.Reset)
		a.devices[0].report(50_000)
		w.links[0].set(trickle)
		for round := 0; w.agreed() != nil; round++ {
			if round == 20 {
				w.t.Fatalf("after %d rounds: %v", round, w.agreed())
			}
			w.cutLinks(memnet.Whole)
			w.sleep(30 * time.Second)
			w.cutLinks(memnet.Reset)
		}
		w.cutLinks(memnet.Whole)
		w.t.Log(b.name, "caught up in", w.linkBytes(), "bytes")
	})
}

func TestEchoesDieOut(t *testing.T) {
	sideBySide(t)
	for _, top := range []topology{ring, diamond} {
		t.Run(top.name, func(t *testing.T) {
			scenarioIn(t, top, func(w *world) {
				for _, n := range w.networks {
					n.devices[0].report(300)
				}
				w.converge()
				w.sleep(10 * time.Second)
				before := w.linkBytes()
				w.sleep(20 * time.Second)
				bits := (w.linkBytes() - before) * 8 / 20 / int64(len(w.links))
				if w.t.Logf("%d bit/s on each idle link", bits); bits > 10_000 {
					w.t.Fail()
				}
			})
		})
	}
}

func TestLateJoinerConvergesThroughAThird(t *testing.T) {
	scenarioIn(t, joiner, func(w *world) {
		defer w.load()()
		w.sleep(10 * time.Second)
		if state := w.networks[2].gateways[0].running().Gateway.Stats(); len(state.Partners) > 0 && state.Partners[0].State != route.Down {
			w.t.Errorf("a network outside the treaty has a link: %+v", state)
		}
		w.admitLast()
		w.sleep(5 * time.Second)
	})
}

func TestMapChangesUnderLoad(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		defer w.load()()
		// In the end none of the first stores is left.
		for _, m := range a.allStores() {
			w.sleep(2 * time.Second)
			a.reshape(reshaping{add: 1, drain: m, dead: m == a.victim})
			w.faults.Wait()
			w.sleep(recovery)
		}
	})
}

// A lost disk puts every partition in doubt, including those that only a later map brings.
func TestStoresThatOnceLostADiskTakeOnPartitionsBesideADeadOne(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.build(pair, shape{6, 3, 1})
		a := w.networks[0]
		a.enrol(true).report(200)
		for _, m := range a.stores {
			m.stop(false)
			m.disk.Restore(nil)
			m.start()
			w.must(w.await(time.Minute, a.ready))
		}
		w.sleep(3 * time.Second)
		dead := a.stores[5]
		dead.stop(false)
		a.reshape(reshaping{drain: a.stores[0]})
		w.faults.Wait()
		dead.start()
		w.converge()
	})
}

func TestNetworkThatLostEveryDiskRefillsFromItsPartner(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		a.devices[0].report(200)
		w.converge()
		for _, m := range a.stores {
			m.stop(false)
			m.disk.Restore(nil)
		}
		// Nothing can bring back what never left, and until the rest is back reads lack it.
		w.history.reports = slices.DeleteFunc(w.history.reports, func(r *report) bool { return r.network == a.name && r.HomeOnly })
		for _, m := range a.stores {
			m.start()
		}
		w.must(w.await(time.Minute, func() error { return a.operatorClient().AcceptLoss(w.ctx) }))
		w.must(w.await(promised, func() error {
			status, err := a.reader(a.stores...).Status(w.ctx)
			if err == nil && status.Observations[a.name] < w.history.shareable()[a.name] {
				err = fmt.Errorf("holds %v", status.Observations)
			}
			return err
		}))
		a.devices[0].report(5)
	})
}

func TestKeysRotateTwiceDuringACut(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.cutLinks(memnet.Reset)
		for _, n := range []*network{a, b, a, b} {
			n.devices[0].report(5)
			w.must(n.operator.Add(n.stores[0].running().Board.State().Documents()...))
			w.must(n.operator.RotateRoot())
			n.publish()
			n.root = n.operator.Root // the rotation has ended the former one's tokens
			for _, d := range n.devices {
				d.connect(n.allStores()...)
			}
			for _, m := range n.machines() {
				w.must(n.operator.Rekey(m.name))
				n.publish()
				m.stop(false)
				m.identity, m.documents = n.operator.Nodes[m.name].Identity, n.operator.State.Documents()
				m.start()
				w.must(w.await(time.Minute, n.ready))
				_, err := n.operator.Retire(m.name, false)
				w.must(err)
			}
			n.publish()
		}
		w.cutLinks(memnet.Whole)
	})
}

func TestOneBulletinOnBothSidesIsOneWitness(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		o := status(w.things[0], "closed")
		o.Attribute, o.Bulletin = "flood", "urn:bulletin:7"
		a.devices[0].say(o)
		alone := a.fact(o.Thing, o.Attribute).Support
		b.devices[0].say(o)
		o.Bulletin, o.Repeats = "", &client.Reference{Network: a.name, Source: "crew-0", Boot: "0", Seq: 6}
		b.enrol(true).say(o)
		w.converge()
		if fact := b.fact(o.Thing, o.Attribute); fact.Support != alone || alone == 0 || fact.InputCount != 3 {
			w.t.Errorf("one telling weighed %d, and three give %+v", alone, fact)
		}
	})
}

func TestCorrectionReachesTheOrigin(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		o := status(w.things[0], "open")
		o.Attribute = "gate"
		a.devices[0].say(o)
		w.converge()
		o.Value, o.Cites = client.Text("closed"), []byte(`"`+b.fact(o.Thing, o.Attribute).Inputs[0].ID.String()+`"`)
		b.devices[0].say(o)
		w.converge()
		if fact := a.fact(o.Thing, o.Attribute); !slices.ContainsFunc(fact.Inputs, func(in client.Input) bool { return in.Network == b.name && in.Weight > 0 }) {
			w.t.Errorf("the correction has no weight at the origin: %+v", fact)
		}
	})
}

func TestRevocationReachesThePartner(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		o := status(w.things[0], "open")
		o.Attribute = "gate"
		d := a.devices[0]
		_, err := a.operatorClient().Enrol(w.ctx, client.Enrolment{Name: d.claims.Name, Authority: d.claims.Authority, Level: d.claims.Level})
		w.must(err)
		d.say(o)
		w.cutLinks(memnet.Silent)
		w.must(a.operatorClient().Revoke(w.ctx, d.claims.Name))
		if err := d.Sync(w.ctx); !client.Refused(err) {
			w.t.Errorf("a revoked device got %v", err)
		}
		w.cutLinks(memnet.Whole)
		w.converge()
		if in := b.fact(o.Thing, o.Attribute).Inputs[0]; in.Weight != 0 {
			w.t.Errorf("at the partner it still counts: %+v", in)
		}
	})
}

func TestRestartedGatewayRemembersAPause(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		pause := func(paused bool) {
			w.must(a.operator.Add(a.operator.State.NewPause(a.operator.Root, b.name, paused)))
			a.publish()
		}
		pause(true)
		w.sleep(time.Second)
		// Its folder knows of no pause, and for a while no store can tell it.
		for _, m := range a.stores {
			w.cutBoth(m.name, a.gateways[0].name, memnet.Silent)
		}
		a.suffer("kill gateway", time.Second)
		before := b.gateways[0].running().Gateway.Stats().Partners[0].LinkUps
		w.sleep(5 * time.Second)
		for _, m := range a.stores {
			w.cutBoth(m.name, a.gateways[0].name, memnet.Whole)
		}
		w.sleep(10 * time.Second)
		if now := b.gateways[0].running().Gateway.Stats().Partners[0]; now.LinkUps != before || now.State != route.Paused {
			w.t.Errorf("after %d times up: %+v", before, now)
		}
		pause(false)
	})
}

// One clock runs wild while another store restarts again and again, each time setting its clock by the others.
func TestRestartsBesideABrokenClockKeepOrder(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		defer w.load()()
		w.sleep(3 * time.Second)
		defer a.trouble(a.stores...)()
		a.stores[0].clock.drift(-100_000)
		for range 12 {
			a.stores[1].stop(false)
			w.sleep(time.Second)
			a.stores[1].start()
			w.sleep(500 * time.Millisecond)
		}
		a.stores[0].clock.drift(0)
		w.sleep(3 * time.Second)
	})
}

// A paused store hears of a new era seconds late, just as another's clock has frozen.
func TestLateMemberBesideABrokenClockKeepsOrder(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		defer w.load()()
		defer a.trouble(a.stores...)()
		late, frozen := a.stores[2], a.stores[1]
		late.pause(1)
		frozen.stop(false) // with no majority of clocks left, a new era starts
		frozen.start()
		w.sleep(8 * time.Second)
		frozen.clock.freeze()
		w.sleep(900 * time.Millisecond)
		late.pause(-1)
		w.sleep(time.Second)
		frozen.clock.thaw()
		w.sleep(4 * time.Second)
	})
}

// After a jump the healthy clocks are seconds apart, and the one between them runs wild.
func TestJumpsBesideABrokenClockKeepGapsTrue(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		a.stores[0].clock.drift(1 - timeline.DriftPPM)
		a.stores[1].clock.drift(timeline.DriftPPM - 1)
		wild := a.stores[2].clock
		for range 6 {
			wild.drift(0)
			w.sleep(between(w.random, 0, 4*time.Second))
			w.advance(between(w.random, time.Minute, oneOf(w.random, 10*time.Minute, 12*time.Hour)))
			wild.drift(oneOf[int64](w.random, -500_000, 20_000, 500_000, 500_000))
			for range 30 {
				w.sleep(between(w.random, 0, 200*time.Millisecond))
				for _, n := range w.networks {
					n.readTime(oneOf(w.random, n.stores...))
				}
			}
		}
		wild.drift(0)
	})
}

// A gateway's folder names only the stores that there were when it was made.
func TestGatewayRestartsAfterEveryStoreWasReplaced(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		for _, m := range a.allStores() {
			a.reshape(reshaping{add: 1, drain: m})
			w.faults.Wait()
			w.sleep(recovery)
		}
		a.suffer("kill gateway", time.Second)
		a.devices[0].report(5)
	})
}
