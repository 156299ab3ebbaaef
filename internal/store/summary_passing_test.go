package store_test

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

func TestAReadTellsOfASummaryThatCameAndWentDuringIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(6, 120_000)
		key := answer.Key{Thing: "bridge/1", Attribute: "status"}
		slow := store.Query[struct{}, answer.Verdict]{Name: "slow", Run: func(_ context.Context, shards []store.Shard, _ struct{}) (answer.Verdict, error) {
			once := func(onSummary bool) (v answer.Verdict) {
				w.await(5*time.Minute, func() error {
					p := shards[0].Picture
					if v, _ = p.Fact(p.Policy(), key, picture.Span{Limit: 1}); v.FromSummary != onSummary {
						return fmt.Errorf("it shows %+v", v)
					}
					return nil
				})
				return v
			}
			w.cut(origin, n, memnet.Whole)
			shown := once(true)
			once(false)
			return shown, nil
		}}
		parts := []record.Partition{record.PartitionOf(key.Thing)}
		_, fresh, err := slow.Ask(n.Context(), n.stores[0].Store, parts, false, struct{}{})
		if n.must(err); !fresh.Imports[origin.name].Summary {
			w.Errorf("a verdict from a summary is labelled %+v", fresh.Imports[origin.name])
		}
		next, err := n.api().Fact(n.Context(), key.Thing, key.Attribute)
		if n.must(err); next.FromSummary != next.OnSummary() {
			w.Errorf("the next read has %+v, and is labelled %+v", next.Summary, next.Imports[origin.name])
		}
	})
}

func TestAReadTellsOfTheSummaryOfALinkedID(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(10 * time.Minute)
		n, origin := w.pair(3)
		n.save(n.report("crew", 3, "bridge/ours", "open"))
		origin.save(origin.report("crew", 3, "bridge/a", "open"))
		for _, signer := range []*network{n, origin} {
			_, err := signer.officer().Same(w.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/a", "bridge/ours"}}})
			w.must(err)
		}
		w.await(15*time.Minute, n.imported(origin, origin.now().Add(time.Second)))
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.report("crew", 3, "bridge/a", "closed"))
		saved := origin.now()
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(20*time.Second, n.reflects(origin, origin.now()))
		fact, history := n.fact("bridge/ours"), answer.History{}
		_, body := n.get(n.stores[0], "/v1/history?thing=bridge/ours&attribute=status")
		if w.must(json.Unmarshal([]byte(body), &history)); !fact.FromSummary || history.Total != 2 {
			w.Fatalf("the closure should be known only from a summary: %+v, with %d records", fact.Summary, history.Total)
		}
		for read, point := range map[string]answer.Import{"fact": fact.Imports[origin.name], "history": history.Imports[origin.name]} {
			if !point.Summary || point.HistoryToCome != 1 || point.AsOf.After(saved) || !point.PictureAsOf.After(saved) {
				w.Errorf("the %s lacks a record of %v, and is labelled %+v", read, saved, point)
			}
		}
	})
}
