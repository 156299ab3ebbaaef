package frontier

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKeptViewsAreThoseMadeAfresh(t *testing.T) {
	t.Parallel()
	scopes := []Scope{nil, func(l Log) bool { return l.Lane.Shared() }, func(l Log) bool { return l.Origin == "a" }, func(l Log) bool { return l.Lane == Private }}
	for seed := range uint64(100) { // the later half have over 64 classes
		rng := rand.New(rand.NewPCG(seed, 1))
		var g Growing
		var all []Span
		var before Frontier
		var beforeSpans []Span
		for range 100 {
			from := rng.Uint64N(20)
			all = append(all, Span{Log: Log{Origin: string(rune('a' + rng.IntN(3+int(seed/50)*60))), Life: Life(rng.IntN(5)), Lane: Lane(rng.IntN(4))}, Range: Range{From: from, To: from + 1 + rng.Uint64N(5)}})
			g.Add(all[len(all)-1])
			scope := scopes[rng.IntN(len(scopes))]
			got, want := g.View(scope), Of(slices.DeleteFunc(slices.Clone(all), func(s Span) bool { return scope != nil && !scope(s.Log) }))
			switch {
			case !slices.Equal(got.Spans(), want.Spans()) || !slices.Equal(g.Summary(scope), want.Summary()):
				t.Fatalf("seed %d: the view is %v, want %v", seed, got, want)
			case !g.View(scope).Is(got):
				t.Fatalf("seed %d: the view was not kept", seed)
			case !slices.Equal(before.Spans(), beforeSpans):
				t.Fatalf("seed %d: an earlier view has changed", seed)
			case !slices.Equal(want.Minus(before), before.Lacks(want.Spans()...)):
				t.Fatalf("seed %d: %v less %v is not %v", seed, want, before, want.Minus(before))
			}
			before, beforeSpans = got, want.Spans()
		}
	}
}

func TestReplicasOfferWhatTheirWholeFrontiersWould(t *testing.T) {
	t.Parallel()
	scopes := []Scope{nil, func(l Log) bool { return l.Origin == "a" }}
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var replicas [2]Growing
		var late []Span
		for range 300 {
			from := rng.Uint64N(50)
			late = append(late, Span{Log: Log{Origin: string(rune('a' + rng.IntN(2))), Life: Life(rng.IntN(20))}, Range: Range{From: from, To: from + 1}})
			if replicas[rng.IntN(2)].Add(late[len(late)-1]); rng.IntN(3) == 0 {
				for ; len(late) > 0; late = late[1:] {
					replicas[0].Add(late[0])
					replicas[1].Add(late[0])
				}
			}
			scope := scopes[rng.IntN(len(scopes))]
			got := replicas[0].Beyond(scope, replicas[1].Summary(scope))
			if want := replicas[0].View(scope).Beyond(replicas[1].View(scope).Summary()); !slices.Equal(got, want) {
				t.Fatalf("seed %d: it offers %v, want %v", seed, got, want)
			}
		}
	}
}

// BenchmarkCompareAfterAWrite has a year of two networks' daily restarts.
func BenchmarkCompareAfterAWrite(b *testing.B) {
	var g Growing
	span := Span{Log: Log{Origin: "a"}, Range: Range{To: 1}}
	for range 730 {
		span.Log.Life++
		g.Add(span)
	}
	for b.Loop() {
		theirs := g.Summary(nil)
		span.Range.To++
		g.Add(span)
		g.Beyond(nil, theirs)
	}
}
