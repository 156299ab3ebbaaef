package query

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/maptile"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/storm"
)

// region returns a store's shards with 2 million located things of three facts
// each, one a name. One status in five is contested.
func region(b *testing.B) (shards []store.Shard) {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}}))
	if err != nil {
		b.Fatal(err)
	}
	pic, rng := picture.New(verdict.NewPolicy(verdict.Basis{Treaty: terms, Version: "1"})), rand.New(rand.NewPCG(1, 1))
	var tellers [16]*record.Teller
	for i := range tellers {
		tellers[i] = record.Intern("norvale", fmt.Sprint("crew-", i), "b1", fmt.Sprint("authority-", i), treaty.ExampleLevel("norvale", 2))
	}
	for i := range 2_000_000 {
		r := record.Record{Thing: storm.Config{Seed: 1}.ThingName(i), Attribute: "status", Teller: tellers[i%16], Value: record.TextValue("open")}
		run := []record.Record{r, r, r, r}
		run[3].Attribute, run[3].Value = "name", record.TextValue(fmt.Sprint([]string{"Anacostia", "Tromsø", "UPPER MARLBORO"}[i%3], " Crossing ", i%9973))
		run[0].Attribute, run[0].Value = "gauge", record.NumberValue(int64(i), 0)
		run[1].Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%.5f,%.5f]}`, 8+4*rng.Float64(), 58+3*rng.Float64())}
		if run[2].Teller = tellers[(i+1)%16]; i%5 == 0 {
			run[2].Value = record.TextValue("closed")
		}
		pic.Partition(record.PartitionOf(r.Thing)).Apply(run)
	}
	for _, p := range eachPartition(nil) {
		pic.Partition(p).Settle()
		shards = append(shards, store.Shard{Partition: p, Picture: pic.Partition(p)})
	}
	return shards
}

func measure[Req, Resp any](b *testing.B, name string, shards []store.Shard, q store.Query[Req, Resp], req Req) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if _, err := q.Run(b.Context(), shards, req); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkReads times one store that answers for every partition.
func BenchmarkReads(b *testing.B) {
	shards := region(b)
	list := func(name string, ask listAsk) { measure(b, name, shards, listQuery.Query, ask) }
	list("contested", listAsk{Kind: listOfEscalated, Limit: DefaultLimit})
	list("facts", listAsk{Limit: DefaultLimit, After: &position{Thing: "line/5"}})
	list("longest page", listAsk{Limit: MaxLimit})
	list("things", listAsk{Kind: listOfThings, Limit: DefaultLimit})
	list("search", listAsk{Limit: DefaultLimit, Filter: picture.Filter{Text: "Road/12"}})
	list("broad search", listAsk{Limit: DefaultLimit, Names: true, Filter: picture.Filter{Text: "anacostia"}})
	measure(b, "queue", shards, queueQuery.Query, queueAsk{List: listAsk{Kind: listOfEscalated, Limit: DefaultLimit, Names: true}, Mine: true, Network: "norvale"})
	measure(b, "totals", shards, totalsQuery.Query, totalsAsk{ByKind: true})
	list("authority", listAsk{Limit: DefaultLimit, Filter: picture.Filter{Authority: "authority-3"}})
	for _, z := range []maptile.Zoom{0, 7, 12} {
		measure(b, fmt.Sprint("tile ", z), shards, tileQuery.Query, tileAsk{Tile: maptile.At(orb.Point{10, 59.5}, z)})
	}
	measure(b, "export one partition", shards[:1], listQuery.Query, listAsk{Limit: 2 * MaxLimit})
	measure(b, "a closed case", shards, casesQuery.Query, casesAsk{CasesRequest: CasesRequest{Closed: map[answer.CaseID]bool{1: true}}})
	b.Run("changes", func(b *testing.B) {
		for b.Loop() {
			shards[0].Picture.Read(func(v picture.View) { v.Changes(picture.Mark{}, MaxLimit) })
		}
	})
}
