package query_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func TestATwinThatComesDuringAnExportIsNotClear(t *testing.T) {
	for _, spellings := range [][2]string{{"road/a", "road/A"}, {"road/A", "road/a"}} {
		t.Run(spellings[0], func(t *testing.T) {
			withNetwork(t, func(n *network) {
				for round := range 2 { // the network has its first twins, and then more
					closed, open := fmt.Sprint(spellings[0], round), fmt.Sprint(spellings[1], round)
					n.save(n.report("first", 2, closed, "closed"))
					begun, shown := func(answer.Freshness, []string) { n.save(n.report("second", 2, open, "open")) }, answer.Summary{}
					n.Check(n.Stores[0].API.Reader.Export(n.Context(), query.ExportRequest{HomeOnly: true}, begun, func(page answer.Page) error {
						for _, s := range page.Facts {
							if s.Thing == open {
								shown = s
							}
						}
						return nil
					}))
					if shown.Clear || shown.Rank == 0 {
						n.Errorf("beside its closed twin, %s is exported as %+v", open, shown)
					}
				}
			})
		})
	}
}

func TestNoReportLandsOnALink(t *testing.T) {
	withNetwork(t, func(n *network) {
		statement := n.report("chief", 4, "bridge/a", "same")
		statement.Attribute = record.LinkPrefix + "b"
		n.save(statement)
		at, sent := n.Stores[0], answer.Key{Thing: "bridge/a", Attribute: "Entente:same:b"}
		if l := must(at.API.Reader.Speller.Land(n.Context(), at.Store.Policy().Treaty, []answer.Key{sent}, false))(n)[sent]; l.Key != sent {
			n.Errorf("it lands on %v", l.Key)
		}
	})
}
