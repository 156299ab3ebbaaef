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
