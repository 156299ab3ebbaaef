package loss

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// A store that is away may never return, so the network cannot wait for its word on a clue. It pages, labels
// every answer, and goes on. If that store comes back with the clue, only a minority of the disks was old.

// suspect publishes a suspicion, unless one stands. It then fails, so that the clue is stored only after one more
// search: an awaited store that returns meanwhile must not take it from its peers, and then vouch for it.
func (t *Tracker) suspect(q *search) error {
	t.declaring <- struct{}{}
	defer func() { <-t.declaring }()
	slices.Sort(q.away)
	loss := t.rollbackOf(q)
	if slices.ContainsFunc(t.Board.State().Suspicions(), func(l metadata.Loss) bool {
		return !l.HeldOutside() && !l.OfAbsentStore() && slices.Equal(l.Suspicion.Awaited, q.away) && slices.Equal(l.Partitions, loss.Partitions)
	}) {
		return nil
	}
	loss.Disks = t.nameSuspicion()
	loss.Suspicion = &metadata.Suspicion{Awaited: q.away, Clue: wire.MustMarshal(q.clue)}
	t.declare(loss)
	return errUnexplained
}

// nameSuspicion returns the Disks of a new one. It has a name of its own, so that its end ends nothing else.
func (t *Tracker) nameSuspicion() []string {
	return []string{fmt.Sprintf("%s/suspicion/%016x", t.Peers.Self, rand.Uint64())}
}

// Suspects reports whether a loss is suspected in any of some partitions.
func (t *Tracker) Suspects(parts []record.Partition) bool {
	return slices.ContainsFunc(t.Board.State().Suspicions(), func(l metadata.Loss) bool {
		return slices.ContainsFunc(parts, func(p record.Partition) bool { return slices.Contains(l.Partitions, p) })
	})
}

// Suspected returns those of some partitions in which one is.
func (t *Tracker) Suspected(parts []record.Partition) []record.Partition {
	if !t.Suspects(parts) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !t.Suspects([]record.Partition{p}) })
}

// watchSuspicions answers each that awaits this store as it arrives, which is before a repair can bring the clue.
func (t *Tracker) watchSuspicions() {
	t.Board.BeforeChange(func(was, next *metadata.State) {
		for _, loss := range next.Suspicions() {
			var c clue
			known := slices.ContainsFunc(was.Suspicions(), func(l metadata.Loss) bool { return slices.Equal(l.Disks, loss.Disks) })
			if !known && slices.Contains(loss.Suspicion.Awaited, t.Peers.Self) && wire.Unmarshal(loss.Suspicion.Clue, &c) == nil && t.recalls(c) {
				end := loss.Allay(t.Identity)
				t.mu.Lock()
				t.refutations = append(t.refutations, end)
				t.mu.Unlock()
				go t.allay(end)
			}
		}
	})
}

// allay ends a suspicion once the peers that this store has shown to be old have had time to hear so.
// A store that has left the map meets no peers, and waits for Testify.
func (t *Tracker) allay(end metadata.Document) {
	for host.Sleep(t.Peers.Context, time.Second) {
		if (t.Standing.Informed() || t.hasTestified()) && t.Board.Publish(t.Peers.Context, end) == nil {
			return
		}
	}
}

// describeSuspicions gives a few, since accepting one loss accepts them all.
func describeSuspicions(home string, suspected []metadata.Loss) string {
	const most = 4
	var said []string
	for _, loss := range suspected {
		if text := describeSuspicion(home, loss) + "."; len(said) < most && !slices.Contains(said, text) {
			said = append(said, text)
		}
	}
	return strings.Join(said, " ")
}

func describeSuspicion(home string, loss metadata.Loss) string {
	if machine := loss.Suspicion.Former; machine != "" {
		return fmt.Sprintf("%s may lack saved reports, and its answers say so: its former machine of %.200s holds some that no store has. "+
			"This ends by itself once that has handed them over, for which run 'entente sync FOLDER --url' with its URL. "+
			"If its key is retired, restore what 'entente node salvage' finds there. After that, or if they were an exercise, run 'entente accept-loss'", home, machine)
	}
	if loss.Suspicion.Emptied {
		return fmt.Sprintf("%s may lack saved reports, and its answers say so: %.200s lost its disk while another store had restarted, "+
			"and only that disk could show that the other's was not an old one. If no disk was put back to an earlier state, or there is no backup, run 'entente accept-loss'. Otherwise restore one",
			home, loss.Suspicion.Absent)
	}
	if store := loss.Suspicion.Absent; store != "" {
		return fmt.Sprintf("%s may lack saved reports, and its answers say so: %.200s was away while its partitions were copied from a store that had restarted, "+
			"and only it could show that this store's disk was not an old one. Start it, and this ends by itself. If it is gone for good, run 'entente accept-loss'", home, store)
	}
	if loss.Suspicion.Stolen > 0 {
		return home + " may lack saved reports, and its answers say so: a partner holds some under a key that was retired as stolen, or that a rotation did not know. " +
			"Unless they may be forged, load that partner's file with 'entente carry import --trust-stolen-seals'. Either way, then run 'entente accept-loss'"
	}
	why := "a device holds a time token that none of its stores recalls, and that is dated after they started. It came from a copy or a former site, or else the stores' clocks are slow"
	if c := new(clue); wire.Unmarshal(loss.Suspicion.Clue, c) == nil && c.Span != nil {
		why = "a backup or a partner has reports of its own that none of its stores has"
	}
	if awaited := loss.Suspicion.Awaited; len(awaited) > 0 {
		why = fmt.Sprintf("a partner, a backup or a device holds something of its own that no store in reach has. If %.200s comes back with it, this ends by itself", strings.Join(awaited, " or "))
	}
	return fmt.Sprintf("%s may have been rolled back, and its answers say so: %s. Otherwise: %s", home, why, lossWayOut)
}
