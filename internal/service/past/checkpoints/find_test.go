package checkpoints

import (
	"testing"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
)

func TestASlowStoresCheckpointHidesNoRecordOfAnothers(t *testing.T) {
	t.Parallel()
	holding := func(n uint64) checkpoint.Checkpoint {
		return checkpoint.Checkpoint{Held: frontier.Of([]frontier.Span{{Log: frontier.Log{Origin: "norvale", Life: 1}, Range: frontier.Range{To: n}}})}
	}
	for laterMS, want := range map[int64]int{0: 5, 250: 5, 60_000: 4} { // the last follows a loss
		var one, other Found
		one.consider(holding(5), Time{Era: 1, MS: 1000})
		one.consider(holding(4), Time{Era: 1, MS: 1000 + laterMS})
		other.consider(holding(4), Time{Era: 1, MS: 1000 + laterMS})
		other.consider(holding(5), Time{Era: 1, MS: 1000})
		if frontier.Count(one.Held.Spans()) != want || frontier.Count(other.Held.Spans()) != want {
			t.Errorf("%d ms apart they give %v and %v, want %d records", laterMS, one.Held, other.Held, want)
		}
	}
}
