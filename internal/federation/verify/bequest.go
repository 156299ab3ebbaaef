package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
)

// RunBequests saves, as doubts, the warnings of each summary that must end without its records. Every replica does so for its own chains.
func (a *Auditor) RunBequests() {
	const lookEvery, afterFailure = 500 * time.Millisecond, 5 * time.Second
	for wait := lookEvery; host.Pause(a.Peers.Context, wait, nil); {
		wait = lookEvery
		for key := range a.Summaries.Used {
			if err := a.Summaries.Bequeath(key, a.ImportPoint, func(warnings []summarysync.Warning) error { return a.saveDoubts(key, warnings) }); err != nil {
				a.Log.Debug("save the warnings of a summary that must end", "origin", key.Origin, "partition", key.Partition, "error", err)
				wait = afterFailure
			}
		}
	}
}

var errCatchingUp = errors.New("this replica may yet get the records from its peers")

func (a *Auditor) saveDoubts(key summarysync.Key, warnings []summarysync.Warning) error {
	const atOnce = 1000
	if len(warnings) == 0 {
		return nil
	} else if slices.Contains(a.Incomplete(a.Peers.Layout()), key.Partition) {
		return errCatchingUp
	}
	ctx, cancel := context.WithTimeout(a.Peers.Context, 30*time.Second)
	defer cancel()
	now, err := a.Keeper.Now(ctx)
	if err != nil {
		return err
	}
	state, policy := a.Board.State(), a.Summaries.Policy()
	confined := slices.ContainsFunc(state.Partners(), func(partner string) bool { return state.Withholds(key.Origin, partner) })
	// Home's own rule cannot guard a kind that the origin restricts, since home may widen it.
	// The reports of a kind that home has declined, or has yet to catch up with, are lacking only here.
	keptHome := slices.Concat(state.Sharing().Restricted(key.Origin), state.Sharing().Partial(key.Origin, state.Home()))
	for some := range slices.Chunk(warnings, atOnce) {
		doubts := make([]record.Record, len(some))
		for i := range some {
			doubts[i] = some[i].Doubt(policy, state.Home(), now)
			doubts[i].HomeOnly = confined || sharing.Among(keptHome, doubts[i].Thing) >= 0
		}
		if err := a.Save(ctx, key.Partition, doubts); err != nil {
			return err
		}
	}
	a.Log.Warn("a summary ends without its records, and leaves doubts", "origin", key.Origin, "partition", key.Partition, "doubts", len(warnings))
	return nil
}
