package store_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestAnUnconfirmedNetworksClosureCrossesByASummary(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		t.Run(fmt.Sprint(confirmed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.closedInABacklog()
				if !confirmed {
					origin.save(origin.report("crew", 3, thing, "open"))
					origin.unconfirm()
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(20 * time.Second)
				if err := w.closedBySummary(n.api()); confirmed {
					w.must(err)
				} else {
					knownissue.Shows(w.T, "unconfirmed-network-sends-no-summary", err != nil, "%v", err)
				}
			})
		})
	}
}

func TestAPartnerIsChargedForThePictureThatItsOwnReportsTake(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(1)
		random, text := rand.NewChaCha8([32]byte{}), make([]byte, 2000)
		var values, notes []record.Record
		for i := 0; len(values) < 500; i++ {
			if thing := fmt.Sprint("road/", i); record.PartitionOf(thing) == 0 { // a partition with little has no file
				_, _ = random.Read(text)
				value, note := partner.report("survey", 2, thing, hex.EncodeToString(text)), home.report("crew", 2, "bridge/1", "open")
				value.Attribute, note.Extra = "description", &record.Extra{Note: hex.EncodeToString(text)}
				values, notes = append(values, value), append(notes, note)
			}
		}
		partner.save(values...)
		home.merges(partner, time.Minute)
		time.Sleep(3 * time.Minute)
		s := home.stores[0].Store
		alone := s.Account(partner.name).Used.Bytes
		home.save(notes...) // they take room in the logs alone
		time.Sleep(3 * time.Minute)
		beside := s.Account(partner.name).Used.Bytes
		knownissue.Shows(w.T, "share-of-the-picture-is-estimated", beside < alone*9/10, "it was charged %d bytes, and now %d", alone, beside)
	})
}

func TestADeadPartitionHoldsUpNoImportOfAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(5)
		down := n.stores[3:]
		served := func(thing string) bool {
			m, p := n.state().Map(n.name), record.PartitionOf(thing)
			return slices.ContainsFunc(down, func(s *machine) bool { return !m.Holds(s.name, p) })
		}
		var odd string
		for i := 0; odd == "" || !served(odd) || served(record.FoldThing(odd)); i++ {
			odd = fmt.Sprint("bridge/A", i)
		}
		stopAndWait(down)
		partner.save(partner.report("crew", 3, besides(odd, "bridge/plain"), "closed"))
		w.await(time.Minute, n.shows(besides(odd, "bridge/plain")))
		partner.save(partner.report("crew", 3, odd, "closed"))
		time.Sleep(time.Minute)
		missing := n.shows(odd)()
		knownissue.Shows(w.T, "dead-partition-holds-up-capitals", hasStatus(missing, http.StatusNotFound), "a read of %s, whose partition has a majority, gives %v", odd, missing)
		for _, m := range down {
			n.launch(m, n.operator.State.Documents())
		}
		w.await(time.Minute, n.holds(counts{partner.name: 2}))
	})
}

func TestAFullDiskBesideADeadStoreStopsNoRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 2, thing, "open"))
		stopAndWait(slices.DeleteFunc(slices.Clone(n.stores), func(m *machine) bool { return m.name != n.state().Map(n.name).Replicas(record.PartitionOf(thing))[2] }))
		lucky := n.failToSave(thing)
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
		defer cancel()
		_, err := n.at(lucky).Fact(w.Context(), thing, "status", client.Stale())
		w.must(err)
		_, err = n.at(lucky).Fact(ctx, thing, "status")
		knownissue.Shows(w.T, "full-disk-beside-a-dead-store-stops-reads", err != nil, "a default read gives %v", err)
	})
}

func TestAFirstRuleInACutCopiesNoBacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.apart(20, 2000)
		before := origin.written()
		origin.share("substation", "nobody")
		w.cut(origin, n, memnet.Whole)
		w.await(2*time.Minute, n.holds(counts{origin.name: 2000}))
		copies := origin.written() - before
		knownissue.Shows(w.T, "first-rule-copies-the-backlog", copies > 0, "%d reports of other kinds were written again", copies)
	})
}

func TestAnAllClearIsNotOverdueAfterARebootOfAMoment(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(1)
		n.save(n.report("crew", 4, thing, "open"))
		w.await(time.Minute, partner.imported(n, n.now()))
		n.halt()
		n.start()
		w.await(time.Minute, partner.imported(n, n.now()))
		time.Sleep(time.Minute)
		ours, theirs := n.fact(thing), partner.fact(thing)
		knownissue.Shows(w.T, "reboot-makes-all-clears-overdue", ours.Overdue && theirs.Clear, "at home %q, and abroad %q", ours.Sentence, theirs.Sentence)
	})
}

func TestANameThatWasWronglyRevokedCanBeEnrolledAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.opensABridge()
		n.revokesCrew()
		_, err := n.api().Enrol(w.Context(), n.source("crew"))
		weight := n.weight("bridge/1", "crew")
		knownissue.Shows(w.T, "revocation-stays-for-good", err != nil && weight == 0, "enrolling gives %v, and its report weighs %d", err, weight)
	})
}

func TestLaterRestartsTakeNoMoreDiskThanEarlierOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		grows := func(restarts int) int64 {
			before := n.stores[0].Store.Stats().DiskBytes
			for range restarts {
				n.halt()
				n.start()
				n.populate(50)
				time.Sleep(45 * time.Second)
			}
			return n.stores[0].Store.Stats().DiskBytes - before
		}
		grows(1)
		first, _, last := grows(4), grows(8), grows(4)
		if w.Logf("four early restarts took %d bytes, and four later ones %d", first, last); last > first*5/4 {
			w.Error("the later ones took over a quarter more")
		}
	})
}
