package fileimport_test

import (
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

func TestEachNetworkKeepsItsOwnNameForALinkedThing(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, map[string]func(feed){"registers": func(f feed) {
		f = f.with(partial...).with(`name = "status"`, `name = "name"`)
		f.load(f.day, ago(30), "A,Mill Street")
		f.other().load(f.partner, fileimport.Now, "B,Harbour Crossing")
		f.link()
		want := []answer.Text{{Network: "norvale", Value: client.Text("Mill Street")}, {Network: "tessaly", Value: client.Text("Harbour Crossing")}}
		for i, reader := range []*client.Client{f.here, f.there} {
			for _, id := range []string{"A", "B"} {
				labtest.Await(f, "both names are listed", func() bool {
					fact, err := reader.Fact(f.Context(), f.thing(id), "name")
					return err == nil && slices.Equal(fact.Texts, want) && fact.Status == "settled" && fact.Rank == 0 && fact.Value == want[1].Value
				})
				for text, name := range map[string]string{"": want[i].Value.Text, "mill": "Mill Street", "harbour": "Harbour Crossing"} {
					page, err := reader.Facts(f.Context(), client.About(f.thing(id)), client.Param("text", text), client.Param("names", "true"))
					if err != nil || len(page.Facts) != 1 || page.Facts[0].Name != name {
						f.Errorf("in %s a search of %s for %q gives %+v, %v; want %q", want[i].Network, id, text, page, err, name)
					}
				}
			}
		}
	}}, "self")
}

func TestADeadFeedsNumbersLeaveTheSettledTotal(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, map[string]func(feed){"outages": func(f feed) {
		f.kind = "county" + f.issuer[:1]
		f = f.with(`"free_beds"`, `"customers_out"`, `"shelter/`, `"`+f.kind+"/")
		for _, age := range []int{30, 1} { // the second list only confirms the first
			f.load(f.day, ago(age), "A,open,0")
			totals, err := f.here.Totals(f.Context(), client.Param("kind", f.kind), client.Param("sum", "customers_out"))
			if err != nil || totals.All.Things() != 1 || (totals.All.Overdue.Things == 1) != (age > 24) {
				f.Errorf("%d hours after the last list, the totals are %+v, %v", age, totals, err)
			}
		}
	}})
}
