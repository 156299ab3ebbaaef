package query_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func at(r record.Record, lon float64) record.Record {
	r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%g,60]}`, lon)}
	return r
}

func homeOnly(r record.Record) record.Record {
	r.HomeOnly = true
	return r
}

func (n *network) exportOf(filter query.Filter) (things, warnings []string) {
	n.Check(n.reader(0).Export(n.Context(), query.ExportRequest{Filter: filter, Shareable: true}, func(_ answer.Freshness, w []string) { warnings = w }, func(page answer.Page) error {
		for _, f := range page.Facts {
			things = append(things, f.Thing)
		}
		return nil
	}))
	slices.Sort(things)
	return things, warnings
}

func TestAnExportIsFilteredAsItsReaderSeesIt(t *testing.T) {
	withNetwork(t, func(n *network) {
		cordon := homeOnly(at(n.report("police", 3, "road/1", "Cordon"), 11))
		cordon.Attribute = "name"
		n.save(at(n.report("crew", 2, "road/1", "closed"), 10), cordon,
			n.report("crew", 2, "shelter/7", "open"), homeOnly(n.report("unit", 2, "shelter/7", "open")),
			n.report("passer-by", 1, "road/2", "closed"), homeOnly(n.report("police", 3, "road/2", "open")))
		for _, c := range []struct {
			filter query.Filter
			want   []string
			warns  bool
		}{
			{query.Filter{BBox: []float64{9.9, 59, 10.1, 61}}, []string{"road/1", "road/2"}, true}, // the second has no place
			{query.Filter{BBox: []float64{10.9, 59, 11.1, 61}}, []string{"road/2"}, true},
			{query.Filter{Authority: "unit-authority"}, nil, true},
			{query.Filter{Authority: "crew-authority", Kind: "shelter"}, []string{"shelter/7"}, false},
			{query.Filter{Value: "closed", Status: "settled"}, []string{"road/1", "road/2"}, true},
			{query.Filter{Value: "open"}, []string{"shelter/7"}, false},
		} {
			if got, warnings := n.exportOf(c.filter); !slices.Equal(got, c.want) || c.warns && warnings == nil {
				n.Errorf("%+v gave %q, and warned %q", c.filter, got, warnings)
			}
		}
	})
}

func TestOnlyAFileThatIsKnownToBeForAPartnerLacksAHomeOnlyClosure(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("crew", 2, "road/1", "open"), homeOnly(n.report("police", 3, "road/1", "closed")))
		n.save(n.report("crew", 2, "bridge/1", "closed"), homeOnly(n.report("police", 3, "shelter/1", "closed")))
		if got, _ := n.exportOf(query.Filter{}); !slices.Equal(got, []string{"bridge/1"}) {
			n.Errorf("a partner's file has %q", got)
		}
		for kind, want := range map[string]error{"": query.ErrWhoseFile, "road": query.ErrWhoseFile, "shelter": query.ErrWhoseFile, "bridge": nil} {
			begun := false
			err := n.reader(0).Export(n.Context(), query.ExportRequest{Filter: query.Filter{Kind: kind}},
				func(answer.Freshness, []string) { begun = true }, func(answer.Page) error { return nil })
			if !errors.Is(err, want) || begun != (want == nil) {
				n.Errorf("a file of %q for nobody in particular gives %v, want %v", kind, err, want)
			}
		}
	})
}

func TestAnExportHasFewWarnings(t *testing.T) {
	withNetwork(t, func(n *network) {
		if _, warnings := n.exportOf(query.Filter{Kind: strings.Repeat("x,", 100)}); len(warnings) != 11 || !strings.Contains(warnings[10], "90 more") {
			n.Errorf("it warns %q", warnings)
		}
	})
}
