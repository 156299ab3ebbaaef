package query_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func TestABoxKeepsTheDangersThatItCannotPlace(t *testing.T) {
	withNetwork(t, func(n *network) {
		of := func(thing, attribute string, v record.Value) record.Record {
			r := n.report("crew", 2, thing, "")
			r.Attribute, r.Value = attribute, v
			return r
		}
		n.save(at(n.report("crew", 2, "bridge/inside", "open"), 10), at(n.report("crew", 2, "bridge/outside", "closed"), 20),
			n.report("crew", 2, "bridge/closed", "closed"), n.report("crew", 2, "bridge/restricted", "restricted"),
			n.report("crew", 2, "bridge/unread", "collapsed"), of("bridge/limited", "load_limit_t", record.NumberValue(5, 0)),
			n.report("crew", 2, "bridge/disputed", "open"), n.report("patrol", 2, "bridge/disputed", "restricted"),
			n.report("crew", 2, "bridge/open", "open"), of("bridge/named", "name", record.TextValue("Mill")),
			of("bridge/dry", "water_depth_cm", record.NumberValue(1, 0)))
		box, r := query.Filter{BBox: []float64{9, 59, 11, 61}}, n.reader(0)
		want := []string{"bridge/closed", "bridge/disputed", "bridge/inside", "bridge/limited", "bridge/restricted", "bridge/unread"}
		if got, warnings := n.exportOf(box); !slices.Equal(got, want) || warnings != nil {
			n.Errorf("the export has %q, and warns %q", got, warnings)
		}
		for name, c := range map[string]struct {
			list func(context.Context, query.ListRequest) (answer.Page, error)
			want []string
		}{"facts": {r.Facts, want}, "things": {r.Things, want}, "the queue": {r.Escalated, []string{"bridge/disputed", "bridge/unread"}}} {
			var got []string
			for _, f := range must(c.list(n.Context(), query.ListRequest{Filter: box}))(n).Facts {
				got = append(got, f.Thing)
			}
			if !slices.Equal(got, c.want) {
				n.Errorf("%s: %q, want %q", name, got, c.want)
			}
		}
		if tile := must(r.Tile(n.Context(), query.TileRequest{}))(n); tile.Total != 2 {
			n.Errorf("the world's tile has %d things, of which two have a place", tile.Total)
		}
		if tile := must(r.Tile(n.Context(), query.TileRequest{Z: 1, Y: 1}))(n); tile.Total != 0 || tile.Unplaced != 5 {
			n.Errorf("an empty tile has %d things, and warns of %d of the five dangers that have no place", tile.Total, tile.Unplaced)
		}

		swapped := query.Filter{BBox: []float64{59, 9, 61, 11}}
		_, exported := n.exportOf(swapped)
		for _, warnings := range [][]string{exported, must(r.Facts(n.Context(), query.ListRequest{Filter: swapped}))(n).Warnings} {
			if !strings.Contains(fmt.Sprint(warnings), "no thing is in this box") {
				n.Errorf("a box that has no placed thing warns %q", warnings)
			}
		}
	})
}
