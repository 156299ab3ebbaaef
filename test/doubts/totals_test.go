package doubts_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTotalsRelyOnNoDoubtedThingAndCountALinkedOneOnce(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	shelter := func(id string, beds int64) []client.Observation {
		return []client.Observation{placed("shelter/"+id, "open"), {Thing: "shelter/" + id, Attribute: "free_beds", Value: client.Number(beds, 0)}}
	}
	crew, patrol := s.Reporter("norvale", "crew", "Roads"), s.Reporter("tessaly", "patrol", "Grid")
	crew.Say(append(shelter("A7", 1), placed("shelter/a7", "closed"))...)
	crew.Say(shelter("n-1", 10)...)
	crew.Say(shelter("n-2", 100)...)
	patrol.Say(placed("shelter/t-1", "closed"))
	patrol.Say(shelter("t-2", 100)...)
	reliable := func(when string, beds int, doubted, queued int64) {
		t.Helper()
		s.Settle()
		const question = "sum=free_beds&where=status:open"
		var totals answer.Totals
		s.must(json.Unmarshal([]byte(s.read(way{route: "/v1/totals", query: question}, "", "").text), &totals))
		if fmt.Sprint(totals.All.Settled.Sum) != fmt.Sprint(beds) || totals.All.Contested.Things != doubted {
			t.Errorf("%s, the totals are %+v", when, totals.All)
		}
		if page := s.read(way{route: "/v1/sitrep", query: question}, "", "").text; !strings.Contains(page, fmt.Sprintf("free_beds: at least %d (", beds)) ||
			!strings.Contains(page, fmt.Sprint("Awaiting a decision: ", queued)) {
			t.Errorf("%s, the situation report is %s", when, page)
		}
	}
	link := func(network string) {
		_, err := s.officer(network).Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"shelter/n-1", "shelter/t-1"}, {"shelter/n-2", "shelter/t-2"}}})
		s.must(err)
	}
	reliable("with a closed twin", 210, 1, 1)
	link("tessaly")
	reliable("with two proposals", 100, 4, 2) // the later id of each pair is not settled
	link("norvale")
	reliable("once they are agreed", 100, 2, 2)
}
