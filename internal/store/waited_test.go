package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestAReportThatWaitedIsAgedAlikeInBothNetworks(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		crew := a.newCrew()
		crew.reportThrough(a.stores...)
		a.cutPower()
		stories := map[string]struct {
			token string
			age   time.Duration
			clear bool
		}{
			"road/plain": {clear: true}, "road/recent": {age: time.Hour, clear: true}, "road/old": {age: 72 * time.Hour},
			"road/backlog": {token: client.UnknownTime}, "road/gap": {token: crew.timeToken},
		}
		for thing, s := range stories {
			o := client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("open")}
			if o.Dated = s.age > 0; o.Dated {
				o.ObservedAt = a.now().Add(-s.age)
			}
			w.await(time.Minute, func() error {
				_, err := a.client(crew.key, a.stores...).Report(w.Context(), &client.Batch{Header: client.Header{Boot: thing, TimeToken: s.token}, Observations: []client.Observation{o}})
				return err
			})
		}
		w.await(time.Minute, b.holds(counts{"norvale": 5}))
		for thing, s := range stories {
			for _, n := range []*network{a, b} {
				if f := n.fact(thing); f.Clear != s.clear || f.Overdue == s.clear || f.Inputs[0].Earliest != nil {
					w.Errorf("%s shows %+v", n.name, f)
				}
			}
		}
	})
}

func TestAThawedStoreAgesFactsByItsPeersTime(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 2, "road/1", "open"))
		time.Sleep(5 * time.Second)
		for _, m := range n.stores[1:] {
			m.leapt.Add(int64(13 * time.Hour))
		}
		if f, err := n.at(n.stores[0]).Fact(w.Context(), "road/1", "status"); err != nil || !f.Overdue {
			w.Errorf("after 13 hours it shows %+v, %v", f, err)
		}
	})
}

func TestAThawedStoreAgesLinkedIDsThatItDoesNotHoldByItsPeersTime(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 7)
		w.boot()
		thawed := n.stores[6]
		var ids []string
		for i := 0; len(ids) < 2; i++ {
			if id := fmt.Sprint("road/", i); !slices.Contains(n.replicasOf(id), thawed) {
				ids = append(ids, id)
			}
		}
		n.save(n.report("crew", 2, ids[0], "open"))
		n.sayOf(n.officer(), "same", ids[0], ids[1])
		time.Sleep(5 * time.Second)
		for _, m := range n.stores[:6] {
			m.leapt.Add(int64(13 * time.Hour))
		}
		if f, err := n.at(thawed).Fact(w.Context(), ids[1], "status"); err != nil || !f.Overdue || f.Clear {
			w.Errorf("after 13 hours it shows %+v, %v", f, err)
		}
	})
}
