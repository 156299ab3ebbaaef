package query_test

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/tool/admin"
)

func TestACellCountsAQueuedThingAsContested(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(query.MaxTileThings + 100)
		far := n.report("crew", 2, "road/far", "open")
		far.Extra = &record.Extra{Location: `{"type":"Point","coordinates":[100,20]}`}
		n.save(far, n.report("police", 2, "road/FAR", "closed"))
		var counts answer.Counts
		for _, c := range must(n.Stores[0].API.Reader.Tile(n.Context(), query.TileRequest{}))(n).Cells {
			if c.Position.Lon > 90 {
				counts = c.Counts
			}
		}
		if counts != (answer.Counts{Contested: 1}) {
			n.Errorf("its cell counts %+v", counts)
		}
	})
}

func TestAnExportOfThePastCountsWhatHasBeenRestrictedSince(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("crew", 2, "bridge/1", "closed"))
		time.Sleep(5 * time.Second)
		then, _ := n.Stores[0].Keeper.ExactEstimate()
		time.Sleep(5 * time.Second)
		n.Check(n.Founded.Share(must(n.Founded.ShareRule("bridge", []string{admin.WithNobody}))(n)))
		n.Check(n.Stores[0].Board.Publish(n.Context(), n.Founded.State.ShareRules()...))
		time.Sleep(5 * time.Second)
		err := n.Stores[0].API.Reader.Export(n.Context(), query.ExportRequest{KnownAt: then.Label()}, func(answer.Freshness, []string) {}, func(answer.Page) error { return nil })
		if !errors.Is(err, query.ErrWhoseFile) {
			n.Errorf("a file that lacks the closure gave %v", err)
		}
	})
}
