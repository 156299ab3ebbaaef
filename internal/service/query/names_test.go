package query_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func TestAThingIsFoundByEachNameThatAWitnessStillGivesIt(t *testing.T) {
	withNetwork(t, func(n *network) {
		named := func(source string, grade int, name string) record.Record {
			r := n.report(source, grade, "bridge/1", name)
			r.Attribute = "name"
			return r
		}
		n.save(named("roads", 1, "Mill Bridge"), named("roads", 1, "Harbour Bridge"), named("port", 3, "Dock Road Crossing"), n.report("crew", 2, "bridge/1", "closed"))
		for text, want := range map[string]string{"harbour bridge": "Harbour Bridge", "dock": "Dock Road Crossing", "bridge/1": "Dock Road Crossing", "harbour dock": "", "mill": ""} {
			for i := range n.Stores {
				var listed, offered string
				for _, f := range must(n.reader(i).Facts(n.Context(), query.ListRequest{Filter: query.Filter{Text: text, Hazard: true}, Names: true}))(n).Facts {
					listed += f.Name
				}
				for _, p := range must(n.reader(i).Places(n.Context(), text, nil, 5))(n).Places {
					offered += p.Name
				}
				if listed != want || offered != want {
					n.Errorf("%q lists %q and offers %q, want %q", text, listed, offered, want)
				}
			}
		}
	})
}

func TestAShareableListHasNoHomeOnlyName(t *testing.T) {
	withNetwork(t, func(n *network) {
		secret := n.report("office", 2, "shelter/1", "Rose House refuge")
		secret.Attribute, secret.HomeOnly = "name", true
		n.save(secret, n.report("crew", 2, "shelter/1", "open"))
		for text, want := range map[string]int{"": 1, "shelter": 1, "rose": 0} {
			page := must(n.reader(0).Facts(n.Context(), query.ListRequest{Filter: query.Filter{Text: text}, Names: true, Shareable: true}))(n)
			if len(page.Facts) != want || want > 0 && (page.Facts[0].Name != "" || page.Facts[0].HomeOnly) {
				n.Errorf("a search for %q gives %+v", text, page.Facts)
			}
		}
	})
}
