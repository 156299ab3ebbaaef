package loss

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A machine that the network has left may confirm reports before it hears of that. They are handed over only on request, since they may
// have been an exercise. Until then the network may lack a closure that was called saved, so it suspects a loss.
// A declared loss excuses nothing there: no store can tell which of that machine's reports were confirmed after it.

// A Former is what the network has found at a machine that it has left.
type Former struct {
	Store, Address string
	Life           frontier.Life   // of the process that runs there, or 0 if none has answered
	Holds          []frontier.Span // home's reports, unless it hands them over by itself
	HandedOver     bool            // it has signed that
}

// CheckFormer suspects a loss once such a machine holds reports that the network lacks, and ends that once it no longer does.
// A machine that falls silent leaves it standing. If an operator ends it, the same process causes no other, and nor do the logs that had been begun.
func (t *Tracker) CheckFormer(f Former) {
	state, machine := t.Board.State(), fmt.Sprintf("%s at %s", f.Store, f.Address)
	standing := slices.DeleteFunc(slices.Clone(state.Suspicions()), func(l metadata.Loss) bool { return l.Suspicion.Former != machine })
	if len(state.OpenLosses()) > 0 || state.AwaitsTakeover() || len(standing)+len(f.Holds) == 0 {
		return
	}
	q, sure := t.searchAmong(slices.DeleteFunc(slices.Clone(f.Holds), func(span frontier.Span) bool {
		return slices.ContainsFunc(state.Losses(), func(l metadata.Loss) bool {
			return l.Suspicion != nil && l.Suspicion.Former == machine && (l.Suspicion.Life == uint64(f.Life) || span.Log.Life < f.Life && mayHaveTaken(l, span.Log))
		})
	}))
	if q != nil && len(standing) == 0 {
		t.declare(metadata.Loss{Disks: t.nameSuspicion(), Partitions: record.AllPartitions(), Suspicion: &metadata.Suspicion{Former: machine, Life: uint64(f.Life)}})
	}
	for _, l := range standing {
		// Several stores may look at one machine, and each knows best of its own partitions.
		if own := strings.HasPrefix(l.Disks[0], t.Peers.Self+"/"); q == nil && (f.HandedOver || own && sure && len(f.Holds) > 0) {
			t.Board.Hold(l.Allay(t.Identity))
		}
	}
}

// searchAmong returns a search that shows the network to lack some of what a former machine holds, or else nil and whether it is sure to lack none.
// It looks into the newest of what this store lacks, in its own partitions or else in the others.
func (t *Tracker) searchAmong(holds []frontier.Span) (_ *search, sure bool) {
	l, lacking := t.Peers.Layout(), t.Ledger.Lacks(holds...)
	if own := slices.DeleteFunc(slices.Clone(lacking), func(span frontier.Span) bool { return !l.Holds(t.Peers.Self, span.Log.Partition) }); len(own) > 0 {
		lacking = own
	}
	if len(lacking) == 0 {
		return nil, true
	}
	span := slices.MaxFunc(lacking, func(a, b frontier.Span) int { return cmp.Compare(a.Log.Life, b.Log.Life) })
	q := &search{clue: clue{Span: &span}, layout: l}
	for _, m := range l.Maps() {
		q.replicas = append(q.replicas, m.Replicas(span.Log.Partition))
	}
	if found := t.carryOut(q, l.Holders(span.Log.Partition)); found || !q.lackedByMost() {
		return nil, found && !l.Holds(t.Peers.Self, span.Log.Partition)
	}
	return q, true
}
