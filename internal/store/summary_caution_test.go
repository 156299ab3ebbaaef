package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// summarised has a partner report during a cut, and returns once a summary stands for that, whose history is kept back.
func (w *world) summarised(report func(origin, n *network)) (origin, n *network) {
	w.lingering(10 * time.Minute)
	n, origin = w.pair(3)
	w.await(time.Minute, n.imported(origin, time.Time{}))
	w.cut(origin, n, memnet.Reset)
	report(origin, n)
	time.Sleep(10 * time.Second)
	w.cut(origin, n, memnet.Whole)
	w.await(20*time.Second, n.reflects(origin, origin.now()))
	return origin, n
}

// reflects is a check that a summary has brought the picture past a time.
func (n *network) reflects(origin *network, after time.Time) func() error {
	return func() error {
		if point := n.status().Imports[origin.name]; !point.Summary || point.PictureAsOf == nil || !point.PictureAsOf.After(after) {
			return fmt.Errorf("it is at %+v, and not past %v by a summary", point, after)
		}
		return nil
	}
}

func (n *network) officer() *client.Client {
	return n.client(n.enrol(client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(n.name, 4), Role: trust.RoleOfficer}), n.stores...)
}

// reopened has a closure that a report of 15 minutes later sets aside.
func reopened(origin, _ *network) {
	origin.save(origin.report("inspector", 3, "bridge/1", "closed"))
	origin.leap(15 * time.Minute)
	origin.save(origin.report("crew", 3, "bridge/1", "open"))
}

// withLongerWindow returns the next treaty, under which that closure still holds.
func (n *network) withLongerWindow() []byte {
	text, err := n.operator.Draft()
	n.must(err)
	return bytes.ReplaceAll(text, []byte(`window = "10m"`), []byte(`window = "1h"`))
}

func TestAStricterTreatyQueuesWhatASummaryShowsClear(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(reopened)
		w.cut(origin, n, memnet.Reset)
		w.agree(nil, n, origin)
		time.Sleep(5 * time.Second)
		if f := n.fact("bridge/1"); f.Clear || f.Rank > 0 || f.Value.Text != "open" || !f.FromSummary {
			w.Fatalf("under a treaty that weighs alike: %s", f.Sentence)
		}
		w.agree(n.withLongerWindow(), n, origin)
		queued := func(when string) {
			time.Sleep(5 * time.Second)
			queue, err := n.api().Contested(w.Context())
			if w.must(err); n.fact("bridge/1").Clear || len(queue.Facts) != 1 || !origin.fact("bridge/1").Hazard {
				w.Errorf("%s, %d facts are queued: %s", when, len(queue.Facts), n.fact("bridge/1").Sentence)
			}
		}
		queued("under the stricter treaty")
		n.halt()
		n.start()
		queued("after a restart")
		w.cut(origin, n, memnet.Whole)
		w.await(30*time.Second, n.reflects(origin, origin.now()))
		if f := n.fact("bridge/1"); !f.Hazard || slices.Contains(f.Reasons, "incomplete-summary") {
			w.Errorf("on the new summary: %s", f.Sentence)
		}
	})
}

func TestAPreviewWaitsForWhatASummaryLeavesOut(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(reopened)
		if p, err := n.api().Preview(w.Context(), n.withLongerWindow()); !hasStatus(err, http.StatusConflict) {
			w.Errorf("%+v, %v", p, err)
		}
		alike, err := n.operator.Draft()
		w.must(err)
		p, err := n.api().Preview(w.Context(), alike)
		if w.must(err); p.Examined != 1 || p.Imports[origin.name].PictureAsOf != nil {
			w.Errorf("%+v", p)
		}
	})
}

func TestADryRunWeighsASummary(t *testing.T) {
	inWorld(t, func(w *world) {
		var officer *client.Client
		origin, n := w.summarised(func(origin, n *network) {
			origin.save(origin.report("crew", 3, "bridge/1", "open"))
			n.save(n.report("passer-by", 0, "bridge/1", "open"))
			officer = n.officer()
			_, err := officer.Rule(w.Context(), client.Decision{Thing: "bridge/1", Attribute: "status", Value: new(client.Text("restricted")), Reason: "scour"})
			w.must(err)
			origin.save(origin.report("crew", 3, "bridge/1", "closed"))
		})
		w.cut(origin, n, memnet.Reset)
		time.Sleep(10 * time.Second)
		d := client.Decision{Thing: "bridge/1", Attribute: "status", Withdrawn: true, Reason: "tidying up", Seen: n.fact("bridge/1").InputsDigest, DryRun: true}
		tried, err := officer.Rule(w.Context(), d)
		w.must(err)
		d.DryRun = false
		made, err := officer.Rule(w.Context(), d)
		if w.must(err); !tried.Hazard || tried.Sentence != made.Sentence {
			w.Errorf("the dry run said: %s It became: %s", tried.Sentence, made.Sentence)
		}
	})
}

func TestARevocationThatNamesNobodySpoilsNoSummary(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, _ *network) {
			origin.enrol(origin.source("spare-tablet"))
			_, err := origin.api().RevokeAs(w.Context(), client.Revocation{Name: "spare-tablet"})
			w.must(err)
			origin.save(origin.report("crew", 3, "bridge/1", "closed"))
		})
		if n.state().SourceRevoked(origin.name, "spare-tablet") || !origin.state().SourceRevoked(origin.name, "spare-tablet") {
			w.Fatal("the name is not one that only its own network knows")
		}
		origin.save(origin.report("crew", 3, "bridge/1", "open"))
		w.await(20*time.Second, n.pictured(origin))
	})
}

func TestASummaryEndsWhenItsOriginLeaves(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(10 * time.Minute)
		a, b, leaver := w.triangle()
		w.cut(a, leaver, memnet.Reset)
		w.cut(b, leaver, memnet.Reset)
		w.cut(a, b, memnet.Reset)
		leaver.save(leaver.report("crew", 3, "bridge/1", "closed"))
		time.Sleep(10 * time.Second)
		w.cut(a, leaver, memnet.Whole)
		w.await(20*time.Second, a.reflects(leaver, leaver.now()))
		w.cut(a, leaver, memnet.Reset)
		w.agree(a.without(leaver), a, b, leaver)
		w.cut(a, b, memnet.Whole)
		w.await(2*time.Minute, a.raised("summary_unproven", true))
		w.await(time.Minute, onePicture(a, b))
	})
}

// noted returns reports with notes that do not pack.
func (n *network) noted(count, bytes int, thing, value string) (records []record.Record) {
	for range count {
		r := n.report("crew", 3, thing, value)
		for r.Extra = new(record.Extra); len(r.Extra.Note) < bytes; {
			r.Extra.Note += rand.Text()
		}
		records = append(records, r)
	}
	return records
}

// described returns reports on a thing, of which a summary could leave out nothing.
func (n *network) described(count int, thing string) []record.Record {
	records := n.noted(count, 1000, thing, "")
	for i := range records {
		r := &records[i]
		r.Attribute, r.Value, r.Extra = fmt.Sprint("gauge-", r.Seq), record.TextValue(r.Extra.Note), nil
	}
	return records
}

// besides returns a thing of some kind that is in another's partition.
func besides(thing, kind string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(kind, "/", i); record.PartitionOf(name) == record.PartitionOf(thing) {
			return name
		}
	}
}

// bridgeSettles is a check that the first bridge shows a value, and is in no queue.
func (n *network) bridgeSettles(value string) func() error {
	const thing = "bridge/1"
	return func() error {
		f, err := n.api().Fact(n.Context(), thing, "status")
		if err == nil && (f.Value.Text != value || f.Rank > 0) {
			return fmt.Errorf("%s: %s", thing, f.Sentence)
		}
		return err
	}
}

func TestTheUrgentTierIsPatchedWhenItStandsAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(1, 0)
		origin.save(origin.noted(20, 4000, "bridge/1", "closed")...)
		origin.save(origin.described(2500, besides("bridge/1", "road"))...)
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(30*time.Second, n.bridgeSettles("closed"))
		time.Sleep(10 * time.Second)
		origin.save(origin.report("crew", 3, "bridge/1", "open"))
		w.await(40*time.Second, n.bridgeSettles("open"))
		if f := n.fact("bridge/1"); !f.FromSummary {
			w.Errorf("the history came first: %+v", f.Imports)
		}
	})
}

func TestUrgentThingsCrossFirstAfterASecondCut(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		road := besides("bridge/1", "road")
		origin, n := w.summarised(func(origin, _ *network) { origin.save(origin.report("crew", 3, road, "open")) })
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.noted(40, 4000, "bridge/1", "closed")...)
		origin.save(origin.described(1000, road)...)
		time.Sleep(time.Minute)
		saved := origin.now()
		w.cut(origin, n, memnet.Whole)
		w.await(20*time.Second, n.bridgeSettles("closed"))
		w.await(3*time.Minute, n.reflects(origin, saved))
	})
}

func TestHeavyReportsAreSummarisedBehindARelay(t *testing.T) {
	inWorld(t, func(w *world) {
		row := w.inARow(0, "norvale", "tessaly", "aldmoor")
		origin, relay, far := row[0], row[1], row[2]
		origin.save(origin.noted(400, 6000, "road/a", "closed")...)
		w.cut(origin, relay, memnet.Whole)
		relay.merges(origin, time.Minute)
		slow := memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		w.net.Set(relay.gateway.name, far.gateway.name, slow)
		w.net.Set(far.gateway.name, relay.gateway.name, slow)
		w.cut(relay, far, memnet.Whole)
		w.await(40*time.Second, far.pictured(origin))
	})
}

func TestAMergeIsSeenAfterABriefCut(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		n, origin := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(n, origin)
		w.boot()
		merging := func() bool {
			links, err := n.api().Links(w.Context())
			w.must(err)
			return links.Partners[origin.name].Link != "up" || links.Partners[origin.name].Merging
		}
		w.await(time.Minute, n.imported(origin, origin.now()))
		w.leap(16 * time.Hour) // the recorded crossing loses 23 s by drift, too little for another to be recorded
		if merging() {
			w.Error("an idle link is merging")
		}
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.noted(25, 6000, "road/1", "closed")...)
		time.Sleep(2 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, func() error {
			calm, err := !merging(), n.holds(counts{origin.name: 25})()
			if calm && err != nil {
				w.Fatalf("it is not merging, yet %v", err)
			} else if !calm {
				return fmt.Errorf("it is merging: %w", err)
			}
			return nil
		})
	})
}

func TestAFollowerKeepsNoFactThatASummaryInvented(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(20 * time.Second)
		origin, n := w.apart(1, 0)
		origin.save(origin.report("crew", 3, "bridge/1", "closed"))
		time.Sleep(10 * time.Second)
		for _, m := range origin.stores {
			m.Store.Falsify(func(r *record.Record) { r.Attribute = "invented" })
		}
		w.cut(origin, n, memnet.Whole)
		w.await(15*time.Second, n.reflects(origin, origin.now()))
		early, err := n.api().Changes(w.Context())
		if w.must(err); len(early.Facts) != 1 || early.Facts[0].Attribute != "invented" {
			w.Fatalf("the lie was not told: %+v", early.Facts)
		}
		n.merges(origin, time.Minute)
		late, err := n.api().Changes(w.Context(), client.Cursor(early.Cursor))
		if w.must(err); len(late.Facts) != 2 {
			w.Errorf("one who keeps up is told %+v", late.Facts)
		}
		n.halt()
		n.start()
		if told, err := n.api().Changes(w.Context(), client.Cursor(early.Cursor)); !client.StartAgain(err) {
			w.Errorf("one who was away is told %+v, %v", told, err)
		}
		origin.save(origin.report("crew", 3, "bridge/1", "open"))
		w.await(time.Minute, n.bridgeSettles("open"))
		_, err = n.api().Changes(w.Context(), client.Cursor(late.Cursor))
		w.must(err)
	})
}

// followedAcrossARestart returns the cursor of a follower who read a summary, and read on only
// after it had ended and every store had restarted. No store has compared it by then.
func (w *world) followedAcrossARestart(alter func(*record.Record)) (n *network, cursor string) {
	w.lingering(20 * time.Second)
	origin, n := w.apart(1, 0)
	origin.save(origin.report("crew", 3, "bridge/1", "closed"))
	time.Sleep(10 * time.Second)
	for _, m := range origin.stores {
		m.Store.Falsify(alter)
	}
	w.cut(origin, n, memnet.Whole)
	w.await(15*time.Second, n.reflects(origin, origin.now()))
	early, err := n.api().Changes(w.Context())
	w.must(err)
	calm := n.rush()
	w.await(time.Minute, n.imported(origin, origin.now()))
	calm()
	n.halt()
	for _, m := range append(slices.Clip(n.stores), n.gateway) {
		n.launch(m, n.operator.State.Documents())
	}
	defer n.rush()()
	time.Sleep(10 * time.Second)
	late, err := n.api().Changes(w.Context(), client.Cursor(early.Cursor))
	if w.must(err); len(late.Facts) != 1 || late.Facts[0].FromSummary || !late.Facts[0].Hazard {
		w.Fatalf("one who was away is told %+v", late.Facts)
	}
	return n, late.Cursor
}

func TestACursorOutlastsAnHonestSummaryAndARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		n, cursor := w.followedAcrossARestart(func(*record.Record) {})
		time.Sleep(20 * time.Second)
		n.findsHonest()
		_, err := n.api().Changes(w.Context(), client.Cursor(cursor))
		w.must(err)
	})
}

func TestAFollowerThatWentOnIsToldOfALieFoundLater(t *testing.T) {
	inWorld(t, func(w *world) {
		n, cursor := w.followedAcrossARestart(func(r *record.Record) { r.Attribute = "invented" })
		time.Sleep(20 * time.Second)
		for _, m := range n.stores {
			if told, err := n.client(n.operator.OperatorToken(), m).Changes(w.Context(), client.Cursor(cursor)); !client.StartAgain(err) {
				w.Errorf("%s tells one who holds the invented fact %+v, %v", m.name, told, err)
			}
		}
		afresh, err := n.api().Changes(w.Context())
		w.must(err)
		_, err = n.api().Changes(w.Context(), client.Cursor(afresh.Cursor))
		w.must(err)
	})
}

func TestALargeSummaryKeepsAVeryThinLinkUp(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 50_000 / 8}
		origin, n := w.apart(1, 0)
		for i := range 300 {
			origin.save(origin.noted(8, 8000, fmt.Sprint([]string{"road/", "bridge/"}[i%2], i), "closed")...)
		}
		time.Sleep(10 * time.Second)
		saved, start := origin.now(), time.Now()
		w.cut(origin, n, memnet.Whole)
		time.Sleep(15 * time.Second)
		w.await(10*time.Minute, func() error {
			if linked, up := n.stores[0].Store.Puller.LinkedFor(origin.name); !up || linked < time.Since(start)-15*time.Second {
				w.Fatalf("after %s, the link has been up for %s", time.Since(start), linked)
			}
			w.must(n.raised("import_stalled", false)())
			return n.reflects(origin, saved)()
		})
		w.Log(time.Since(start))
	})
}

func TestAStoreThatTakesOverASummaryFetchesItsLaterTiers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(1, 0)
		origin.save(origin.noted(400, 6000, "road/1", "closed")...) // some minutes of the link
		// Each of the later tiers takes seconds.
		origin.save(slices.Concat(origin.described(30, "road/1"), origin.described(30, besides("road/1", "tunnel")))...)
		time.Sleep(10 * time.Second)
		saved, importer := origin.now(), n.state().Map(n.name).Replicas(record.PartitionOf("road/1"))[0]
		w.cut(origin, n, memnet.Whole)
		first := n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return m.name == importer })]
		for start := time.Now(); first.Store.Tiers(origin.name, "road/1") != summarysync.Urgent; time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > 30*time.Second {
				w.Fatal("the urgent tier never stood alone")
			}
		}
		first.stop()
		n.stores = slices.DeleteFunc(slices.Clone(n.stores), func(m *machine) bool { return m == first })
		w.await(time.Minute, n.reflects(origin, saved))
	})
}

func TestAReportWhosePatchIsOverdueQueuesItsFact(t *testing.T) {
	inWorld(t, func(w *world) {
		same := besides("bridge/1", "road")
		origin, n := w.summarised(func(origin, _ *network) {
			origin.save(origin.report("crew", 3, "bridge/1", "closed"), origin.report("crew", 3, same, "open"))
		})
		w.await(5*time.Second, n.pictured(origin)) // and so a round has just ended
		time.Sleep(500 * time.Millisecond)
		origin.save(origin.report("crew", 3, "bridge/1", "open"), origin.report("warden", 3, same, "open"))
		time.Sleep(300 * time.Millisecond)
		w.cut(origin, n, memnet.Reset)
		if f := n.fact("bridge/1"); f.InputCount != 2 || !f.Hazard || f.Rank > 0 {
			w.Fatalf("the report is not awaiting its patch: %+v", f.Verdict)
		}
		time.Sleep(105 * time.Second)
		queue, err := n.api().Contested(w.Context())
		if w.must(err); len(queue.Facts) != 1 || !slices.Contains(n.fact("bridge/1").Reasons, "incomplete-summary") {
			w.Errorf("%+v is queued, and the bridge is: %s", queue.Facts, n.fact("bridge/1").Sentence)
		}
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, n.bridgeSettles("open"))
	})
}

func TestASummaryIsFetchedAgainAheadOfRecordsThatAreAwaited(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 10 * time.Millisecond, BytesPerSecond: 60_000 / 8, Fair: true}
		origin, n := w.apart(1, 0)
		_, err := origin.api().Enrol(w.Context(), client.Enrolment{Name: "crew-3", Authority: "crew-3", Level: treaty.ExampleLevel(origin.name, 3)})
		w.must(err)
		origin.save(origin.report("crew-3", 3, "bridge/0", "closed"))
		const things = 12
		for i := range things {
			origin.save(origin.noted(60, 8000, fmt.Sprint("bridge/", i), "closed")...)
		}
		time.Sleep(10 * time.Second)
		saved := origin.now()
		w.cut(origin, n, memnet.Whole)
		w.await(3*time.Minute, n.reflects(origin, saved))
		ctx, cancel := context.WithCancel(w.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for i := range things {
			readers.Go(func() {
				for host.Sleep(ctx, time.Second) {
					n.stores[0].Store.Puller.AwaitRecords(ctx, fmt.Sprint("bridge/", i))
				}
			})
		}
		time.Sleep(10 * time.Second)
		_, err = origin.api().RevokeAs(w.Context(), client.Revocation{Name: "crew-3", Disclose: true})
		w.must(err)
		w.await(3*time.Minute, n.reflects(origin, origin.now()))
	})
}
