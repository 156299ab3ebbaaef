package past

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/store"
)

// A silent cut can be too short for an import point to stand, since points move only with each heartbeat.
// The store that then gets some news late opens a merge, unless there is one, and the journalist ends it.

// lookForHeldUp sees to it that some merge has whatever has come late to this store.
func (r *recorder) lookForHeldUp(ctx context.Context, _ []store.Shard) error {
	now := r.lately()
	if now == (Time{}) {
		return nil
	}
	for network, due := range r.store.Puller.HeldUp() {
		m, noted := r.heldUp[network]
		if !noted {
			m = Merge{Network: network, Began: Time{Era: now.Era, MS: now.MS - time.Since(due).Milliseconds()}}
		}
		m.Linked = now
		r.heldUp[network] = m
	}
	for network, m := range r.heldUp {
		listed, err := r.listHeldUp(ctx, m)
		if listed || r.longSince(m.Linked) {
			delete(r.heldUp, network)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listHeldUp reports false while another merge is open, since that may be about to end at an earlier time.
func (r *recorder) listHeldUp(ctx context.Context, m Merge) (listed bool, _ error) {
	all, _, err := r.allMerges(ctx, false)
	if err != nil {
		return false, err
	}
	for _, other := range all {
		if other.Network == m.Network && !other.over() {
			return false, nil
		} else if other.Network == m.Network {
			m.Began = slices.MaxFunc([]Time{m.Began, other.Ended}, Time.compare)
		}
	}
	if m.Began.compare(m.Linked) >= 0 {
		return true, nil
	}
	err = r.save(ctx, r.mergeEntry(m, m.Linked))
	return err == nil, err
}
