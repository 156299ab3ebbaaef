package picture

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// lanesOf deals the partner's records into blocks of a shared log and of a home one.
func lanesOf(records []record.Record, size int) (pieces []piece) {
	ends := map[frontier.Lane]uint64{}
	for chunk := range slices.Chunk(of(partner, records), size) {
		for _, lane := range []frontier.Lane{frontier.Bulk, frontier.Home} {
			own := canonical(slices.DeleteFunc(slices.Clone(chunk), func(r record.Record) bool { return r.HomeOnly != (lane == frontier.Home) }))
			if from := ends[lane]; len(own) > 0 {
				ends[lane] += uint64(len(own))
				pieces = append(pieces, piece{frontier.Span{Log: frontier.Log{Origin: partner, Lane: lane}, Range: frontier.Range{From: from, To: ends[lane]}}, own})
			}
		}
	}
	return pieces
}

func sharedSpans(pieces []piece) (spans []frontier.Span) {
	for _, k := range pieces {
		if k.span.Log.Lane.Shared() {
			spans = append(spans, k.span)
		}
	}
	return spans
}

func bodyFrom(t *testing.T, s *Stock, cut Cut) []byte {
	t.Helper()
	bodies, err := s.Bodies(s.partition.picture.Policy(), cut, summary.All)
	must(t, err)
	return bodies[summary.All]
}

func TestABodyIsTheSameFromAnyLayers(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "1", timeline.Evidence{})
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pieces := lanesOf(storyOf(rng), 1+rng.IntN(20))
		tended, bare := newReplica(seed, policy), newReplica(seed, policy)
		bare.hold(slices.DeleteFunc(slices.Clone(pieces), func(k piece) bool { return !k.span.Log.Lane.Shared() })...)
		stock, base := tended.Stock(partner, 0), rng.IntN(2)*rng.IntN(1+len(pieces)/2)
		for held, cutAt := 0, base; held < len(pieces); {
			for _, k := range pieces[held:min(held+1+rng.IntN(6), len(pieces))] {
				tended.take(rng, k)
				held++
			}
			must(t, tended.read().Tend(rng.IntN(2) == 0))
			if end := held - rng.IntN(2); end > cutAt {
				cut := Cut{Base: sharedSpans(pieces[:base]), Earlier: sharedSpans(pieces[base:cutAt]), New: sharedSpans(pieces[cutAt:end])}
				if cutAt = end; !bytes.Equal(bodyFrom(t, stock, cut), bodyFrom(t, bare.Stock(partner, 0), cut)) {
					t.Fatalf("seed %d: the bodies of %+v differ", seed, cut)
				}
			}
		}
	}
}

func TestAPatchReadsOnlyWhatIsNew(t *testing.T) {
	policy := policyWith(t, "1", timeline.Evidence{})
	rng := rand.New(rand.NewPCG(1, 0))
	pieces := lanesOf(shareable(spread(rng, tangle(rng, 2000, 200))), 50)
	r, n := newReplica(1, policy), len(pieces)-2
	r.hold(pieces[:n]...)
	must(t, r.read().Tend(true))
	stock := r.Stock(partner, 0)
	if r.replayed = 0; len(bodyFrom(t, stock, Cut{New: sharedSpans(pieces[:n])})) == 0 || r.replayed > 0 {
		t.Errorf("the first piece read %d records of the logs", r.replayed)
	}

	r.hold(pieces[n:]...)
	must(t, r.read().Tend(true))
	r.Drop(0) // so that only the stock has those layers
	r.replayed = 0
	if bodyFrom(t, stock, Cut{Earlier: sharedSpans(pieces[:n]), New: sharedSpans(pieces[n : n+1])}); r.replayed != len(pieces[n].records) {
		t.Errorf("a patch for %d records read %d", len(pieces[n].records), r.replayed)
	}
}
