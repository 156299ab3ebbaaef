package past

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Other partitions go on importing while the journal's has no majority. So every store looks for cuts, and
// if it cannot read the journal, notes the cut in a partition of its own. Whoever next keeps the journal opens a merge from there.

const cutFormat = "cut 1"

const (
	// probesOfACut is how often a store must have found the journal readable, to leave a cut to it.
	probesOfACut = 3
	probeTimeout = 2 * time.Second
)

// A seenCut is what a store knows of its last cut from one partner.
type seenCut struct {
	began  Time // when reports were last seen to come
	probes int  // that are still to be made
	inflow inflow
	held   int // of its records, in the partitions that the store leads
}

// lookForCuts takes the partitions that this store leads.
func (r *recorder) lookForCuts(ctx context.Context, led []store.Shard) {
	if len(led) == 0 {
		return
	}
	for network, shown := range store.ImportsOf(r.store, led[len(led)-1].Partition) {
		c := r.cuts[network]
		was := c.inflow
		c.inflow = r.inflowOf(network, shown, was)
		cut := c.inflow.stopped()
		if cut && !was.stopped() && c.began != (Time{}) {
			c.probes = probesOfACut
		}
		if c.probes > 0 {
			r.probe(ctx, network, &c, led)
		} else if !cut {
			c.began = r.lately()
		}
		r.cuts[network] = c
	}
}

func (r *recorder) probe(ctx context.Context, network string, c *seenCut, led []store.Shard) {
	reading, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, _, err := cutsQuery.Ask(reading, r.store, []record.Partition{journalPartition}, false, struct{}{}); err == nil {
		c.probes--
		return
	}
	var notes []record.Record // in every partition, since some others lack a majority too
	for _, shard := range led {
		notes = append(notes, r.entry(thingIn(shard.Partition, "cuts"), cutFormat, uint64(c.began.MS), []byte(network), c.began, c.began))
	}
	saving, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if failures := r.store.Save(saving, notes); failures == nil || slices.Contains(failures, nil) {
		c.probes = 0
	}
}

var cutsQuery = store.Query[struct{}, map[Since]bool]{
	Name: "past/cuts",
	Run: func(_ context.Context, shards []store.Shard, _ struct{}) (map[Since]bool, error) {
		cuts := map[Since]bool{}
		for _, shard := range shards {
			notes, err := shard.History(thingIn(shard.Partition, "cuts"))
			if err != nil {
				return nil, err
			}
			for i := range notes {
				cuts[Since{notes[i].Value.Text, timeOf(&notes[i])}] = true
			}
		}
		return cuts, nil
	},
}

// unseenSince returns from when a partner's backlog may have come with nobody to list it, or zero. Its last merge ended at a time, or zero.
func (j *journalist) unseenSince(network string, ended Time, cuts []map[Since]bool) (first Time) {
	consider := func(t Time) {
		if t.compare(ended) > 0 && (first == Time{} || t.compare(first) < 0) {
			first = t
		}
	}
	consider(j.resumed(j.looked))
	for _, gap := range j.store.Keeper.Order().Gaps(j.store.Identity.Network) {
		// A long run before the first merge was that of a release which listed none.
		if (ended == Time{} && gap.From.MS > callTimeout.Milliseconds()) || gap.From.Era <= ended.Era {
			break
		}
		consider(j.resumed(Time{Era: gap.From.Era, MS: gap.From.MS}))
	}
	if j.appointed.Era == j.looked.Era && j.looked.MS-j.appointed.MS > callTimeout.Milliseconds() {
		consider(j.appointed)
	}
	for _, noted := range cuts {
		for cut := range noted {
			if cut.Network == network {
				consider(cut.After)
			}
		}
	}
	return first
}
