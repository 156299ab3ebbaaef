package doubts_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
)

// summarised has Tessaly's reports reach Norvale only as a summary, and then cuts the link.
func (s site) summarised(reports ...client.Observation) {
	s.Do("cut")
	s.Reporter("tessaly", "crew", "Grid").Say(reports...)
	s.Linger()
	s.Do("kill", "norvale-store-1")
	s.Do("start", "norvale-store-1")
	s.Do("heal")
	operator := s.Operator("norvale")
	labtest.Await(s.t, "the summary", func() bool {
		return !slices.ContainsFunc(reports, func(o client.Observation) bool {
			f, err := operator.Fact(s.t.Context(), o.Thing, "status")
			return err != nil || !f.FromSummary
		})
	})
	s.Do("cut")
	labtest.Await(s.t, "the link to be down", func() bool {
		status, err := operator.Status(s.t.Context())
		return err == nil && status.Imports["tessaly"].Link == "down"
	})
}

func (r *reply) tellsOfASummary() bool {
	return r.says("summary") || r.says("summary/tessaly") || strings.Contains(r.text, "by its summary")
}

func TestEveryRouteTellsOfASummary(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	crew := s.Reporter("norvale", "crew", "Roads")
	crew.Say(placed("bridge/1", "open"), placed("bridge/2", "open"), placed("bridge/A7", "open"))
	s.Settle()
	s.summarised(placed("bridge/1", "closed"), placed("bridge/2", "open"), placed("bridge/a7", "closed"))
	ruling := placed("bridge/2", "open")
	ruling.Ruling = &client.Ruling{Weighed: []record.ID{{1}}} // only Tessaly can say whether that is one of its reports
	crew.Say(ruling)
	doubted := map[string]string{"bridge/1": "a closure in a summary", "bridge/2": "a summary that lacks an id", "bridge/A7": "a twin's closure in a summary"}
	for _, w := range ways {
		// The journal of arrivals rests on no summary, and nor does a thing in a partition that has none.
		if r := s.read(w, "bridge/1", ""); w.route != "/v1/arrivals" && r.status != http.StatusNotFound && !r.tellsOfASummary() {
			t.Errorf("%v does not tell of the summary: %s", w, r.text)
		}
		if w.shows == labels {
			continue
		}
		for thing, why := range doubted {
			r := s.read(w, thing, "")
			if v := r.verdict(thing); isSet(v["clear"]) || !isSet(v["rank"]) {
				t.Errorf("%v shows %s beside %s as %v", w, thing, why, v)
			}
		}
	}
}

func TestAWebhookSaysThatACaseLeftTheQueueOnASummary(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "closed"))
	s.Reporter("norvale", "second crew", "Roads").Say(placed("bridge/1", "open"))
	s.Settle()
	next, _ := s.listen(false)
	next()
	s.Do("advance", "1h")
	s.summarised(placed("bridge/1", "open"))
	r := next()
	for !r.says("closed") {
		r = next()
	}
	if v := r.verdict("bridge/1"); !isSet(v["from_summary"]) || !strings.Contains(r.text, "partner's summary") {
		t.Errorf("it says %s", r.text)
	}
}
