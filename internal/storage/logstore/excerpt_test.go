package logstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// positionsIn returns those of the records that Excerpts gives, whose numbers are their positions.
func (f *fixture) positionsIn(some frontier.Frontier) (got frontier.Ranges, _ error) {
	excerpts, err := f.Excerpts(some, nil)
	for _, e := range excerpts {
		f.must(e.Things(func(run []record.Record) bool {
			for _, r := range run {
				got = got.Plus(frontier.Range{From: r.Seq, To: r.Seq + 1})
			}
			return true
		}))
	}
	return got, err
}

func TestOverlappingImportsGiveEachEarlierFrontierAndAllThatCameSince(t *testing.T) {
	t.Parallel()
	const thing, size = "road/1", 24
	log := frontier.Log{Origin: "tessaly", Life: 1, Partition: record.PartitionOf(thing)}
	origin := newFixture(t, log.Origin, 0)
	for at := range uint64(size) {
		r := record.Record{Thing: thing, Attribute: fmt.Sprint("a", at*7%5), Seq: at, Value: record.TextValue("open"), Teller: record.Intern(log.Origin, "crew", "b", "Roads", "crew")}
		origin.must(origin.Append(NewBatch([]frontier.Span{{Log: log, Range: frontier.Range{From: at, To: at + 1}}}, []record.Record{r})))
	}
	for seed := range uint64(40) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, "norvale", seed)
		var earlier []frontier.Frontier
		for step := range uint64(14) { // the blocks grow, so that later ones replace several
			from := rng.Uint64N(size - step)
			blocks, err := origin.Serve(frontier.Span{Log: log, Range: frontier.Range{From: from, To: min(size, from+1+rng.Uint64N(3+step))}}, true)
			f.must(err)
			f.must(f.Put(blocks...))
			earlier = append(earlier, f.Frontier(log.Partition))
			for i, then := range earlier {
				if got, err := f.positionsIn(then); err != nil || !slices.Equal(got, then.Held(log)) {
					t.Fatalf("seed %d: the frontier %v gives %v, %v", seed, then.Held(log), got, err)
				}
				since := frontier.Of(then.Minus(earlier[rng.IntN(i+1)]))
				around, err := f.Around(since)
				f.must(err)
				if got, err := f.positionsIn(around); err != nil || len(since.Minus(frontier.Of(got.Spans(log)))) > 0 {
					t.Fatalf("seed %d: what came at %v gives %v, %v", seed, since.Held(log), got, err)
				}
			}
		}
	}
}
