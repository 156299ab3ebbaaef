package store_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

func TestARulingOnWhatASummaryShowedIsSavedAfterTheHistory(t *testing.T) {
	for name, meanwhile := range map[string]func(origin, n *network){
		"nothing":               nil,
		"a restatement":         closedBridge,
		"another crew's word":   func(origin, _ *network) { origin.save(origin.report("warden", 3, "bridge/1", "closed")) },
		"a report made at home": func(_, n *network) { n.save(n.report("crew", 3, "bridge/1", "closed")) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.summarised(func(origin, n *network) {
					origin.save(origin.report("crew", 3, "bridge/1", "restricted"))
					n.save(n.report("passer-by", 1, "bridge/1", "closed"))
					time.Sleep(time.Second)
					closedBridge(origin, n)
				})
				officer := n.officer()
				page, err := officer.Fact(w.Context(), "bridge/1", "status", client.Limit(1))
				if w.must(err); !page.FromSummary {
					w.Fatal("the history has come")
				}
				if meanwhile != nil {
					meanwhile(origin, n)
				}
				n.stores[0].Store.Puller.AwaitRecords(w.Context(), "bridge/1")
				w.await(time.Minute, n.imported(origin, origin.now()))
				ruled, err := officer.Rule(w.Context(), opening(page.InputsDigest))
				if meanwhile != nil {
					if !hasStatus(err, http.StatusConflict) {
						w.Errorf("the ruling gets %+v, %v", ruled, err)
					}
					return
				}
				if w.must(err); !ruled.Clear {
					w.Error(ruled.Sentence)
				}
				again, err := officer.Rule(w.Context(), opening(page.InputsDigest))
				if w.must(err); again.ID != ruled.ID {
					w.Errorf("its retry is saved as %s, and it as %s", again.ID, ruled.ID)
				}
			})
		})
	}
}

func TestARulingOnASummaryHoldsWithTheLinkDown(t *testing.T) {
	for name, restated := range map[string]bool{"and after the history": false, "until a restatement": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.summarised(func(origin, n *network) {
					closedBridge(origin, n)
					time.Sleep(treaty.DefaultGrain)
				})
				officer := n.officer()
				w.cut(origin, n, memnet.Reset)
				time.Sleep(10 * time.Second)
				if restated {
					closedBridge(origin, n)
				}
				ruled, err := officer.Rule(w.Context(), opening(n.fact("bridge/1").InputsDigest))
				if w.must(err); !ruled.Clear || ruled.Warning != "" {
					w.Errorf("%s %s", ruled.Sentence, ruled.Warning)
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(10 * time.Second)
				n.stores[0].Store.Puller.AwaitRecords(w.Context(), "bridge/1")
				w.await(time.Minute, n.imported(origin, origin.now()))
				w.await(time.Minute, origin.imported(n, n.now()))
				for _, side := range []*network{n, origin} {
					if f := side.fact("bridge/1"); f.FromSummary || f.Clear == restated || f.Hazard != restated {
						w.Errorf("from the records, %s has: %s", side.name, f.Sentence)
					}
				}
			})
		})
	}
}

func TestARulingWithTheLinkDownOverrulesASummarysRulingsRepeatsAndEarlierEras(t *testing.T) {
	for name, report := range map[string]func(origin *network){
		"a ruling": func(origin *network) {
			_, err := origin.officer().Rule(origin.Context(), decisionToClose("bridge/1", ""))
			origin.must(err)
		},
		"a repeat": func(origin *network) {
			heard := origin.report("radio", 2, "bridge/1", "closed")
			heard.Extra = &record.Extra{Repeats: `{"network":"westmark","source":"crew","boot":"b","seq":1}`}
			origin.save(heard)
		},
		"an earlier era": (*network).cutPower,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.summarised(func(origin, n *network) {
					closedBridge(origin, n)
					report(origin)
					time.Sleep(2 * treaty.DefaultGrain)
				})
				officer := n.officer()
				w.cut(origin, n, memnet.Reset)
				time.Sleep(10 * time.Second)
				ruled, err := officer.Rule(w.Context(), opening(n.fact("bridge/1").InputsDigest))
				if w.must(err); !ruled.Clear || !n.fact("bridge/1").FromSummary || ruled.Warning != "" {
					w.Errorf("%s %s", ruled.Sentence, ruled.Warning)
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(10 * time.Second)
				n.stores[0].Store.Puller.AwaitRecords(w.Context(), "bridge/1")
				w.await(time.Minute, n.imported(origin, origin.now()))
				w.await(time.Minute, origin.imported(n, n.now()))
				for _, side := range []*network{n, origin} {
					if f := side.fact("bridge/1"); f.FromSummary || !f.Clear {
						w.Errorf("from the records, %s has: %s", side.name, f.Sentence)
					}
				}
			})
		})
	}
}

func TestARulingThatWaitsForRecordsNeedsItsMandateAfterwards(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(closedBridge)
		// With one store to ask, it sends no second try, which would be refused at once.
		officer := n.client(n.enrol(client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(n.name, 4), Role: trust.RoleOfficer}), n.stores[0])
		seen := n.fact("bridge/1").InputsDigest
		text, err := n.operator.Draft()
		w.must(err)
		w.cut(origin, n, memnet.Silent)
		answered := make(chan error, 1)
		go func() {
			_, err := officer.Rule(w.Context(), opening(seen))
			answered <- err
		}()
		time.Sleep(100 * time.Millisecond)
		w.agree(bytes.Replace(text, []byte("[[ruling]]\nclass"), fmt.Appendf(nil, "[[ruling]]\nby = [%q]\nclass", origin.name), 1), n, origin)
		if err := <-answered; !hasStatus(err, http.StatusForbidden) {
			w.Errorf("the ruling gets %v", err)
		}
		time.Sleep(time.Minute)
		for _, in := range n.fact("bridge/1").Inputs {
			if in.Ruling != nil {
				w.Errorf("a try has saved %+v", in)
			}
		}
	})
}
