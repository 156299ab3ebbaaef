package checkpoint_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

func TestAChainGivesBackEachCheckpointWhateverOrderRangesCameIn(t *testing.T) {
	t.Parallel()
	rng, log := rand.New(rand.NewPCG(1, 2)), frontier.Log{Origin: "tessaly", Life: 1}
	var chain checkpoint.Chain
	var held frontier.Ranges
	for step, n := range rng.Perm(50) {
		held = held.Plus(frontier.Range{From: 10 * uint64(n), To: 10*uint64(n) + 10})
		want := checkpoint.Checkpoint{
			Held:    frontier.Frontier{frontier.NewEntry(log, held)},
			Imports: map[string]watermark.Point{"tessaly": {Era: record.Era(1 + rng.IntN(2)), MS: rng.Int64N(1000)}},
		}
		if added, err := chain.Apply(chain.Step(want)); err != nil || frontier.Count(added) != 10 {
			t.Fatalf("step %d adds %v, %v", step, added, err)
		}
		if got := chain.Checkpoint(); !slices.Equal(got.Held.Held(log), held) || !maps.Equal(got.Imports, want.Imports) {
			t.Fatalf("step %d gives %+v, want %+v", step, got, want)
		}
		var atOnce checkpoint.Chain
		if _, err := atOnce.Apply(atOnce.Step(want)); err != nil || atOnce.Digest() != chain.Digest() {
			t.Fatalf("after step %d, a chain of one step has another digest, %v", step, err)
		}
	}
	if _, err := new(checkpoint.Chain).Apply(chain.Step(chain.Checkpoint())); err == nil {
		t.Error("a step was taken without those before it")
	}
}
