package store_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func (n *network) rulingsOn(thing string) int {
	return len(slices.DeleteFunc(n.fact(thing).Inputs, func(in client.Input) bool { return in.Ruling == nil }))
}

func decisionToClose(thing, requestID string) client.Decision {
	return client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text("closed")), Reason: "scoured pier", RequestID: requestID}
}

func TestTriesOnEitherSideOfALossMakeOneRuling(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(1)
		chief := n.officer()
		n.save(n.report("crew", 2, "bridge/1", "open"), n.report("crew", 2, "bridge/2", "open"))
		try := func() {
			for _, d := range []client.Decision{decisionToClose("bridge/1", "request-1"), decisionToClose("bridge/2", "")} {
				_, err := chief.Rule(w.Context(), d)
				w.must(err)
			}
		}
		file := n.backup()
		try()
		w.await(time.Minute, partner.imported(n, n.now()))
		w.cut(n, partner, memnet.Reset)
		n.loseEveryDisk()
		n.restore(file)
		try()
		w.cut(n, partner, memnet.Whole)
		w.await(5*time.Minute, partner.imported(n, n.now()))
		if got := partner.rulingsOn("bridge/1"); got != 1 {
			w.Errorf("one request id made %d rulings", got)
		}
		got := partner.rulingsOn("bridge/2")
		knownissue.Shows(w, "two-tries-make-two-rulings", got > 1, "with no request id, they made %d rulings", got)
	})
}

func TestTriesOnEitherSideOfANewTreatyMakeOneRuling(t *testing.T) {
	inWorld(t, func(w *world) {
		n, d := w.found("norvale", 4), decisionToClose("bridge/1", "request-1")
		var stuck atomic.Bool
		var deliver atomic.Pointer[func()]
		n.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
				if stuck.Load() && strings.HasSuffix(r.URL.Path, "store/write") {
					body, _ := io.ReadAll(r.Body)
					if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(d.Reason)) && !bytes.Contains(body, []byte("ballots/")) {
						deliver.Store(new(func() { honest.ServeHTTP(httptest.NewRecorder(), r.WithContext(context.WithoutCancel(r.Context()))) }))
						<-r.Context().Done()
						return
					}
				}
				honest.ServeHTTP(to, r)
			})
		}
		w.boot()
		replicas := n.state().Map(n.name).Replicas(record.PartitionOf(d.Thing))
		outsider := n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return !slices.Contains(replicas, m.name) })]
		chief := n.client(n.enrol(client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(n.name, 4), Role: trust.RoleOfficer}), outsider)
		n.save(n.report("crew", 2, d.Thing, "open"))
		stuck.Store(true)
		if _, err := chief.Rule(w.Context(), d); err == nil || deliver.Load() == nil {
			w.Fatalf("the first try was not held: %v", err)
		}
		time.Sleep(time.Minute)
		stuck.Store(false)

		w.agree(n.withLongerWindow(), n)
		n.save(n.report("patrol", 2, d.Thing, "open"))
		_, err := chief.Rule(w.Context(), d)
		w.must(err)
		(*deliver.Load())()
		if got := n.rulingsOn(d.Thing); got != 1 {
			w.Errorf("one request id made %d rulings", got)
		}
	})
}
