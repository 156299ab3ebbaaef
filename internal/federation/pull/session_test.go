package pull

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/member"
)

// FuzzBulletins takes any bytes as what a partner says in a watch. It has sealed exactly one block.
func FuzzBulletins(f *testing.F) {
	home, partner := member.Pair(f)
	genuine := partner.Block(frontier.Bulk, frontier.Range{To: 1}, "closed")
	own := home.Block(frontier.Bulk, frontier.Range{To: 1}, "open")
	f.Add(wire.MustMarshal(watch.Bulletin{Blocks: []block.Block{genuine}, Offers: []frontier.Span{own.Span}, At: watermark.Point{Era: 1, MS: 1}}))
	bundle, _, _ := block.Tie([]block.Block{genuine, genuine}, home.Identity)
	f.Add(wire.MustMarshal(watch.Bulletin{Bundle: bundle}))
	pl := New(f.Context(), Config{
		Identity: home.Identity, Board: home.Board, Routes: home.Routes, Ledger: home.Ledger, Verifier: home.Verifier, Fetcher: home.Fetcher,
		Summaries: new(summarysync.Holder), Catalog: &catalog.Catalog{Config: catalog.Config{Board: home.Board, Routes: home.Routes}},
		Peers:      &peers.Table{Config: peers.Config{Layout: func() peers.Layout { return peers.LayoutOf(home.Board.State().MapsInUse()) }}},
		HoldsPoint: func(string) bool { return false },
		Advance:    func(string, record.Partition, int, watermark.Point, bool) {},
	})
	f.Fuzz(func(t *testing.T, message []byte) {
		var b watch.Bulletin
		if wire.Unmarshal(message, &b) != nil {
			return
		}
		se := &session{importer: pl.newImporter("tessaly"), plan: plan{parts: record.AllPartitions()}, ctx: t.Context()}
		d, _ := b.Open()
		_ = se.receive(rpc.Endpoint{Transport: member.Unreachable{}, URL: "https://gateway"}, d, true)
		se.importer.scheduler.Step(time.Now(), schedule.Limits{Links: []string{"gateway"}, Streams: 2, Records: fetch.LargestJob}, se.importer.claim)
		pl.Fetcher.Claims = fetch.Claims{}
		history, err := home.Ledger.History(member.Thing)
		if held := home.Held(); err != nil || len(held) > 0 && (!slices.Equal(held, []frontier.Span{genuine.Span}) || len(history) != 1 || history[0].Value.Text != "closed") {
			t.Fatalf("it now holds %v, with %+v: %v", held, history, err)
		}
	})
}
