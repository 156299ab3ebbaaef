package store_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// inARow boots networks that each have a link to the next, and cuts all of those while the first reports a storm.
func (w *world) inARow(reports int, names ...string) (row []*network) {
	row = make([]*network, len(names))
	for i, name := range slices.Backward(names) { // so that the last may rule
		if row[i] = w.found(name, 3); i+1 < len(row) {
			w.link(row[i], row[i+1])
		}
	}
	w.boot()
	w.await(time.Minute, row[len(row)-1].imported(row[0], time.Time{}))
	w.cutRow(row, memnet.Reset)
	row[0].storm(20, reports)
	row[0].save(row[0].report("engineer", 3, "road/a", "closed"))
	time.Sleep(10 * time.Second)
	return row
}

func (w *world) cutRow(row []*network, cut memnet.Cut) {
	for i := range row[1:] {
		w.cut(row[i], row[i+1], cut)
	}
}

func TestRelaysPassASummaryOn(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		row := w.inARow(1000, "norvale", "tessaly", "aldmoor", "brindle")
		origin, far := row[0], row[3]
		w.cutRow(row, memnet.Whole)
		w.await(40*time.Second, far.pictured(origin))
		origin.storm(25, 100)
		w.await(40*time.Second, far.pictured(origin))
		far.merges(origin, 5*time.Minute)
		far.findsHonest()
	})
}

func TestARelayLendsItsSummaryWhileTheOriginIsCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		row := w.inARow(1000, "norvale", "tessaly", "aldmoor")
		origin, relay, far := row[0], row[1], row[2]
		pictured := far.pictured(origin)
		w.cut(origin, relay, memnet.Whole)
		w.await(10*time.Second, relay.pictured(origin))
		time.Sleep(10 * time.Second)
		w.cut(origin, relay, memnet.Reset)
		w.cut(relay, far, memnet.Whole)
		w.await(30*time.Second, func() error {
			got, point, err := far.verdicts(far.stores[0], origin)
			if want, _, _ := origin.verdicts(origin.stores[0], relay); err == nil && (!point.Summary || !maps.Equal(got, want)) {
				return fmt.Errorf("it shows %v, with %+v", got, point)
			}
			return err
		})
		w.cut(origin, relay, memnet.Whole)
		w.await(30*time.Second, pictured)
		far.merges(origin, 5*time.Minute)
		far.findsHonest()
	})
}

// The relay has all the history, and so no summary of its own.
func TestARelayAsksTheOriginForASlowLinksSummary(t *testing.T) {
	inWorld(t, func(w *world) {
		const reports = 120_000
		row := w.inARow(0, "norvale", "tessaly", "aldmoor")
		origin, relay, far := row[0], row[1], row[2]
		origin.storm(6, reports)
		w.cut(origin, relay, memnet.Whole)
		relay.merges(origin, time.Minute)
		slow := memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		w.net.Set(relay.gateway.name, far.gateway.name, slow)
		w.net.Set(far.gateway.name, relay.gateway.name, slow)
		w.cut(relay, far, memnet.Whole)
		w.await(40*time.Second, far.pictured(origin))
		if held := far.status().Observations[origin.name]; held > reports/2 {
			w.Errorf("%d reports crossed first", held)
		}
		far.merges(origin, 5*time.Minute)
		far.findsHonest()
	})
}

func TestALieIsFoundOutBeyondARelay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(40 * time.Second)
		row := w.inARow(1000, "norvale", "tessaly", "aldmoor")
		origin, far := row[0], row[2]
		for _, m := range origin.stores {
			m.Store.Falsify(func(r *record.Record) {
				if r.Thing == "road/a" {
					r.Value = record.TextValue("open")
				}
			})
		}
		w.cutRow(row, memnet.Whole)
		time.Sleep(30 * time.Second)
		if f := far.fact("road/a"); !f.Clear || !f.OnSummary() {
			w.Fatalf("the lie was not told: %s", f.Sentence)
		}
		far.merges(origin, 3*time.Minute)
		w.must(far.alarmed(`norvale signed a summary that its own records contradict. Of "road/a"`)())
	})
}

func TestARulingOnARelayedSummaryHolds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		row := w.inARow(1000, "norvale", "tessaly", "aldmoor")
		origin, far := row[0], row[2]
		token, err := far.api().Enrol(w.Context(), client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(far.name, 4), Role: trust.RoleOfficer})
		w.must(err)
		officer := far.client(token, far.stores...)
		w.cutRow(row, memnet.Whole)
		w.await(40*time.Second, far.pictured(origin))
		ruled, err := officer.Rule(w.Context(), client.Decision{
			Thing: "road/a", Attribute: "status", Value: new(record.TextValue("open")), Reason: "inspected", Seen: far.fact("road/a").InputsDigest,
		})
		if w.must(err); !ruled.Clear || ruled.Warning != "" || !far.status().OnSummary() {
			w.Errorf("%+v", ruled)
		}
		far.merges(origin, 5*time.Minute)
		if f := far.fact("road/a"); !f.Clear {
			w.Error(f.Sentence)
		}
	})
}

func TestNoSummaryReachesAPausedPartnerThroughARelay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		row := w.inARow(1000, "norvale", "tessaly", "aldmoor")
		origin, relay, far := row[0], row[1], row[2]
		origin.publish(origin.state().NewPause(origin.operator.Root, far.name, true))
		w.cutRow(row, memnet.Whole)
		w.await(10*time.Second, relay.pictured(origin))
		time.Sleep(time.Minute)
		if shown, point, err := far.verdicts(far.stores[0], origin); err != nil || len(shown) > 0 || point.Summary {
			w.Error(shown, point, err)
		}
	})
}

// behindAMeddler boots three networks in a row, and has the first report. The relay answers some calls its own way.
func (w *world) behindAMeddler(meddle func(calls *http.ServeMux, relay *network)) (origin, far *network) {
	w.lingering(0)
	origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
	calls := http.NewServeMux()
	meddle(calls, relay)
	relay.intercept(calls)
	w.link(origin, relay)
	w.link(relay, far)
	w.boot()
	w.cut(relay, far, memnet.Reset)
	origin.storm(1, 3*logstore.SmallBlock)
	w.await(time.Minute, relay.holds(counts{origin.name: 3 * logstore.SmallBlock}))
	time.Sleep(10 * time.Second)
	w.net.Set(relay.gateway.name, far.gateway.name, memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true})
	w.cut(relay, far, memnet.Whole)
	return origin, far
}

func TestARelayCannotSignASummary(t *testing.T) {
	inWorld(t, func(w *world) {
		var signed atomic.Int64
		origin, far := w.behindAMeddler(func(calls *http.ServeMux, relay *network) {
			handleFetches(calls, func(_ context.Context, req store.FetchRequest, to io.Writer) error {
				err := relay.stores[0].Store.SignPieces(req, to)
				if err == nil {
					signed.Add(int64(len(req.Pieces)))
				}
				return err
			})
		})
		time.Sleep(time.Minute)
		if shown, point, err := far.verdicts(far.stores[0], origin); err != nil || signed.Load() == 0 || len(shown) > 0 || point.Summary {
			w.Error(signed.Load(), shown, point, err)
		}
	})
}

func TestAPromisedSummaryHoldsNoHistoryBackForLong(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, far := w.behindAMeddler(func(calls *http.ServeMux, _ *network) { store.CallLendable.Handle(calls, store.PromiseSummary) })
		w.await(2*time.Minute, far.holds(counts{origin.name: 3 * logstore.SmallBlock}))
	})
}
