package query_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func (n *network) poll(req query.ChangesRequest) answer.Changes {
	return must(n.Stores[0].API.Reader.Changes(n.Context(), req))(n)
}

func TestATreatyThatOnlyMakesAValueAHazardIsNews(t *testing.T) {
	withNetwork(t, func(n *network) {
		depth := n.report("crew", 2, "road/4", "")
		depth.Attribute, depth.Value = "water_depth_cm", must(record.ParseNumber("25"))(n)
		n.save(depth)
		before := n.poll(query.ChangesRequest{})
		n.adopt(bytes.Replace(must(n.Founded.Draft())(n), []byte("hazard_at = 30"), []byte("hazard_at = 20"), 1))
		if sent := n.poll(query.ChangesRequest{Cursor: before.Cursor}).Facts; before.Facts[0].Hazard || len(sent) != 1 || !sent[0].Hazard {
			n.Errorf("after %+v it was sent %+v", before.Facts, sent)
		}
	})
}

func TestAnAlertSaysWhatAHazardWasBefore(t *testing.T) {
	withNetwork(t, func(n *network) {
		depth := n.report("crew", 2, "road/deep", "")
		depth.Attribute, depth.Value = "water_depth_cm", must(record.ParseNumber("25"))(n)
		n.save(depth, n.report("crew", 2, "road/old", "open"))
		cursor, before := n.poll(query.ChangesRequest{On: "hazard"}).Cursor, map[string]*answer.State{}
		n.save(n.report("crew", 2, "road/old", "closed"), n.report("crew", 2, "road/new", "closed"))
		n.adopt(bytes.Replace(must(n.Founded.Draft())(n), []byte("hazard_at = 30"), []byte("hazard_at = 20"), 1))
		for _, f := range n.poll(query.ChangesRequest{On: "hazard", Cursor: cursor}).Facts {
			before[f.Thing] = f.Before
		}
		if was := before["road/old"]; len(before) != 3 || was == nil || was.Value != record.TextValue("open") {
			n.Errorf("the facts were before: %+v", before)
		}
		if before["road/new"] == nil || before["road/deep"] == nil {
			n.Errorf("a new hazard does not say what it was before: %+v", before)
		}
	})
}

func TestFromNowBesideACursorSkipsNothing(t *testing.T) {
	withNetwork(t, func(n *network) {
		req := query.ChangesRequest{FromNow: true}
		req.Cursor = n.poll(req).Cursor
		n.save(n.report("crew", 2, "road/1", "closed"))
		if sent := n.poll(req).Facts; len(sent) != 1 {
			n.Errorf("it was sent %+v", sent)
		}
	})
}

func TestAListCountsRepeatsAsTheFeedDoes(t *testing.T) {
	withNetwork(t, func(n *network) {
		var held answer.Summary
		var req query.ChangesRequest
		for i := range 11 {
			r := n.report(fmt.Sprint("relay-", i), 2, "road/1", "closed")
			if i > 0 {
				r.Extra = &record.Extra{Repeats: `{"network":"norvale","source":"relay-0","boot":"b1","seq":1}`}
			}
			n.save(r)
			changes := n.poll(req)
			if req.Cursor = changes.Cursor; len(changes.Facts) > 0 {
				held = changes.Facts[0]
			}
		}
		listed := must(n.reader(0).Facts(n.Context(), query.ListRequest{}))(n).Facts[0]
		whole := must(n.reader(0).Fact(n.Context(), query.FactRequest{Thing: listed.Thing, Attribute: listed.Attribute}))(n)
		if !reflect.DeepEqual(held, listed) || listed.InputCount != 9 || whole.InputCount != 11 || len(whole.Inputs) != 11 {
			n.Errorf("a follower counts %d inputs, a list %d, and the fact %d", held.InputCount, listed.InputCount, whole.InputCount)
		}
	})
}

func TestAFollowerHasTheRepeatThatLeadsAHearsayFact(t *testing.T) {
	withNetwork(t, func(n *network) {
		var held answer.Summary
		var req query.ChangesRequest
		for range 2 {
			r := n.report("relay", 2, "road/1", "closed")
			r.Extra = &record.Extra{Repeats: `{"network":"norvale","source":"crew","boot":"b1","seq":1}`}
			n.save(r)
			changes := n.poll(req)
			if req.Cursor = changes.Cursor; len(changes.Facts) > 0 {
				held = changes.Facts[0]
			}
		}
		listed := must(n.reader(0).Facts(n.Context(), query.ListRequest{}))(n).Facts[0]
		whole := must(n.reader(0).Fact(n.Context(), query.FactRequest{Thing: listed.Thing, Attribute: listed.Attribute}))(n)
		if held.Status != "hearsay" || held.Seq != whole.Seq || !reflect.DeepEqual(held, listed) {
			n.Errorf("a follower holds %+v, a list %+v, and the fact %+v", held, listed, whole.Summary)
		}
	})
}
