package doubts_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

// mergeChanges is not among the ways, since it needs a merge that has brought records.
const mergeChanges = "/v1/merges/changes"

func TestAMergesChangesTellOfTwinsAndImports(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/a7", "closed"))
	abroad := s.Reporter("tessaly", "crew", "Grid")
	s.Settle()
	s.Do("cut")
	s.Do("advance", "6h")
	operator := s.Operator("norvale")
	abroad.Say(placed("bridge/A7", "open"), placed("bridge/1", "open"))
	s.Do("heal")
	s.Settle()
	var r reply
	labtest.Await(t, "the merge's changes", func() bool {
		list, err := operator.Merges(t.Context())
		if err != nil || len(list.Merges) == 0 {
			return false
		}
		r = s.read(way{route: mergeChanges, query: "id=" + list.Merges[0].ID}, "", "")
		return r.status == http.StatusOK
	})
	var got answer.MergeChanges
	s.must(json.Unmarshal([]byte(r.text), &got))
	queued := map[string]bool{}
	for _, change := range got.Facts {
		queued[change.Thing] = change.After.Queued
	}
	if alone, listed := queued["bridge/1"]; alone || !listed || !queued["bridge/A7"] || !r.says("imports") {
		t.Errorf("the twin of a closure is not queued, or the import points are missing: %s", r.text)
	}
}
