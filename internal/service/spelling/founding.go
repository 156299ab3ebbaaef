package spelling

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// A network that no earlier release has run has no name without its pointer. That matters only while a partition that
// has yet to get a majority holds up the first backfill, which is still seen through.

// founderMemo is the kind of the memo by which a store says that its first run saved pointers. Its body is backfillFormat.
const founderMemo = "founded with spellings"

// noteFounding signs that, if the first backfill is held up.
func (s *Speller) noteFounding(ctx context.Context) {
	const patience = 5 * time.Second
	if store.FirstRun(s.store) && host.Sleep(ctx, patience) && !s.Indexed() && s.asFounded(s.store.Board.State()) {
		s.store.Board.Hold(metadata.NewStatement(s.store.Identity, founderMemo, []byte{backfillFormat}, false))
	}
}

// asFounded reports whether the network has its first stores, and has lost nothing.
func (s *Speller) asFounded(state *metadata.State) bool {
	return state.LatestMap().Version == 1 && len(s.lostDisks(nil)) == 0
}

// foundedIndexed reports whether most stores have signed it, so that no earlier release had a majority.
func (s *Speller) foundedIndexed() bool {
	state, founders := s.store.Board.State(), map[string]bool{}
	for _, memo := range state.Statements(founderMemo) {
		if !memo.Shared && string(memo.Body) == string([]byte{backfillFormat}) {
			founders[memo.Node] = true
		}
	}
	return len(founders) >= placement.Majority(len(state.LatestMap().Stores)) && s.asFounded(state)
}
