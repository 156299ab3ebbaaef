package query_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/sitrep"
)

func TestPagesOfThingsWithManyFiguresEndEarlyAndMissNothing(t *testing.T) {
	const things, figures = 400, 60
	withNetwork(t, func(n *network) {
		var records []record.Record
		for i := range things * figures {
			r := n.report("crew", 2, fmt.Sprintf("shelter/%03d", i/figures), "")
			r.Attribute, r.Value = fmt.Sprint("figure_", i%figures), record.Value{Kind: record.Number, Mant: 1}
			records = append(records, r)
		}
		n.save(records...)
		listed, reader := 0, n.reader(1)
		for req := (query.TableRequest{Where: query.Where{Kind: "shelter"}, Limit: query.MaxLimit}); listed == 0 || req.Cursor != ""; {
			page := must(reader.Table(n.Context(), req))(n)
			if len(page.Rows)*figures > 20_000 || page.Rows[0].Thing != fmt.Sprintf("shelter/%03d", listed) {
				t.Fatalf("after %d things, a page has %d from %s", listed, len(page.Rows), page.Rows[0].Thing)
			}
			listed, req.Cursor = listed+len(page.Rows), page.Next
		}
		if listed != things {
			t.Errorf("the pages have %d things", listed)
		}
	})
}

func TestTotalsAndTheSituationReportComeAmongAnyNumberOfKinds(t *testing.T) {
	if testing.Short() {
		t.Skip("saves 51,000 kinds")
	}
	const meters = 51_000
	withNetwork(t, func(n *network) {
		beds := n.report("crew", 2, "shelter/1", "")
		beds.Attribute, beds.Value = "free_beds", record.Value{Kind: record.Number, Mant: 7}
		records := []record.Record{beds, n.report("crew", 2, "Road/1", "closed"), n.report("crew", 2, "Road/2", "closed"), n.report("crew", 2, "zone/1", "closed")}
		for i := range meters {
			records = append(records, n.report("meter", 2, fmt.Sprint(100_000+i, "/1"), "open"))
		}
		n.save(records...)
		reader := n.reader(1)
		report := must(sitrep.Read(n.Context(), reader, nil, sitrep.Request{Sum: "free_beds", Limit: 2}))(n)
		var things, hazards int64
		for _, g := range report.Kinds.Groups {
			things, hazards = things+g.Things(), hazards+g.Hazards()
		}
		if things != meters+4 || hazards != 3 || report.Kinds.All.Things() != things {
			t.Errorf("the kinds add up to %d things and %d hazards, of %+v", things, hazards, report.Kinds.All)
		}
		if !slices.ContainsFunc(report.Hazards.Facts, func(s answer.Summary) bool { return s.Thing == "Road/1" }) {
			t.Errorf("the report lists %+v", report.Hazards.Facts)
		}
		if all := report.Figures[0].All; all.Things() != 1 || all.Settled.Sum != 7 {
			t.Errorf("the beds are %+v", all)
		}
	})
}
