package loss

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A device holds the time token of its last receipt, and shows it with its next report. So it is a witness of how far the network's disks had got.

// runWitnesses looks into the tokens that the keeper has been shown.
func (t *Tracker) runWitnesses() {
	open := map[timekeeper.Backer]timekeeper.Moment{}
	for host.Sleep(t.Peers.Context, time.Second) {
		t.inherit()
		for by, moments := range t.Keeper.Shown() {
			if m, found := open[by]; found {
				moments = append(moments, m)
			}
			if moments = t.unrecalled(by.Store, moments); len(moments) > 0 {
				open[by] = slices.MaxFunc(moments, func(a, b timekeeper.Moment) int { return a.Label().Compare(b.Label()) })
			}
		}
		for by, m := range open {
			if t.checkToken(by, m) == nil {
				delete(open, by)
			}
		}
	}
}

// callUnrecalled asks a store which of some moments it does not recall.
const callUnrecalled rpc.Method[[]timekeeper.Moment, []timekeeper.Moment] = "store/unrecalled"

func (t *Tracker) serveUnrecalled(_ context.Context, moments []timekeeper.Moment) ([]timekeeper.Moment, error) {
	return t.unrecalledHere(moments), nil
}

func (t *Tracker) unrecalledHere(moments []timekeeper.Moment) []timekeeper.Moment {
	return slices.DeleteFunc(slices.Clone(moments), func(m timekeeper.Moment) bool { return t.recalls(clue{Moment: &m}) })
}

// unrecalled returns the moments that are worth a search. As a rule their signer recalls them all.
func (t *Tracker) unrecalled(signer string, moments []timekeeper.Moment) []timekeeper.Moment {
	ctx, cancel := context.WithTimeout(t.Peers.Context, peers.CallTimeout)
	defer cancel()
	if t.Peers.Layout().Names(signer) {
		if rest, err := peers.Ask(ctx, t.Peers.Get(signer), (*peers.Peer).Dead, callUnrecalled, t.serveUnrecalled, moments); err == nil {
			return rest
		}
	}
	if rest := t.unrecalledHere(moments); len(rest) > 0 {
		return rest
	}
	return moments
}

// checkToken judges each of the signer's partitions by what its own replicas recall. It fails if the token must be looked into again.
func (t *Tracker) checkToken(by timekeeper.Backer, m timekeeper.Moment) error {
	state, l := t.Board.State(), t.Peers.Layout()
	q := &search{clue: clue{Moment: &m}, layout: l, signer: by.Store}
	parts := slices.DeleteFunc(partitionsOf(state, l, by.Store), func(p record.Partition) bool {
		return lostIn(state, p, func(loss metadata.Loss) bool { return !m.Label().After(loss.At) })
	})
	if len(parts) == 0 {
		return nil
	} else if len(state.OpenLosses()) > 0 {
		return errUnexplained
	}
	t.carryOut(q, l.Now.ReplicasOfAny(parts))
	if slices.ContainsFunc(parts, func(p record.Partition) bool { return !q.vouchedFor(state, p) }) {
		var names []string
		for _, node := range l.Now.Stores {
			names = append(names, node.Name)
		}
		q.replicas = [][]string{names}
		t.askWithFormer(q, names)
	}
	signer, answered := q.lacking[by.Store]
	parts = slices.DeleteFunc(parts, func(p record.Partition) bool {
		return q.vouchedFor(state, p) || answered && lostIn(state, p, func(loss metadata.Loss) bool {
			return slices.Contains(loss.Disks, standing.DiskName(by.Store, quorum.Incarnation{Disk: signer.Life}))
		})
	})
	switch {
	case slices.Contains(q.recalling, by.Store):
		return nil
	case len(q.recalling) > 0 && signer.Liable && signer.Unconfirmed && !signer.Caught:
		return t.catchSigner(q)
	case len(parts) == 0:
		return nil
	case len(q.recalling) == 0 && q.lackedByMost() && t.ofALaterEra(q):
		if by.Left || !l.Names(by.Store) {
			t.Alarms.Note(route.AlarmCopied, t.Identity.Network,
				"A device has been served by a machine that %s had left, so a former site or a copy of %s has been running. It may have confirmed reports that the network lacks.", by.Store, t.Identity.Network)
		} else if (!answered || signer.Liable || q.byMost(isLiable)) && !isDismissed(state, m.Era) {
			_ = t.suspect(q) // there is nothing to store
		}
		return nil
	// A majority confirmed the moment, but only the signer is sure to have saved it, and new disks know nothing of it.
	case len(q.recalling) == 0 && (signer.Liable || slices.Contains(q.away, by.Store) && q.byMost(isLiable)):
		return t.conclude(q)
	}
	return t.suspectWhereOld(state, q, parts)
}

// isDismissed reports whether an operator has ended a suspicion that a token of an era raised.
func isDismissed(state *metadata.State, era record.Era) bool {
	return slices.ContainsFunc(state.Losses(), func(loss metadata.Loss) bool {
		var c clue
		return loss.Suspicion != nil && wire.Unmarshal(loss.Suspicion.Clue, &c) == nil && c.Moment != nil && c.Moment.Era == era
	})
}

func isLiable(r recollection) bool { return r.Liable }

// partitionsOf returns those that a store holds, or last held. For one that has none it returns them all.
func partitionsOf(state *metadata.State, l peers.Layout, store string) []record.Partition {
	parts := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(store, p) })
	if last := state.LastMapWith(store); len(parts) == 0 && last != nil {
		parts = last.Root().Held(store)
	}
	if len(parts) == 0 {
		return slices.Clone(record.AllPartitions())
	}
	return parts
}

// lostIn reports whether a loss that took all of a partition's disks passes a test.
func lostIn(state *metadata.State, p record.Partition, test func(metadata.Loss) bool) bool {
	return slices.ContainsFunc(state.Losses(), func(loss metadata.Loss) bool {
		return loss.Documents && test(loss) && slices.Contains(loss.Partitions, p)
	})
}

// vouchedFor reports whether a replica of a partition recalls the moment. A former one counts unless all the present ones are older than that.
func (q *search) vouchedFor(state *metadata.State, p record.Partition) bool {
	recalls := func(name string) bool { return slices.Contains(q.recalling, name) }
	holders := q.layout.Holders(p)
	return slices.ContainsFunc(holders, recalls) ||
		slices.ContainsFunc(holders, func(name string) bool { return !q.lacking[name].Liable }) && slices.ContainsFunc(state.EverHeld(p), recalls)
}

// ofALaterEra reports whether the moment is in an unknown era, and dated after some store's start. A copy of the network
// founds an era of its own. So do stores that are restarted, and then rolled back to before that with slow clocks.
func (t *Tracker) ofALaterEra(q *search) bool {
	return t.Keeper.Recalls(*q.Moment) != timekeeper.CutShort && q.startedBy(func(start watermark.Point) bool {
		return q.Moment.Label().After(timekeeper.Moment{Era: start.Era, MS: start.MS}.Label())
	})
}

// suspectWhereOld takes partitions for which no replica vouches, and suspects those most of whose disks are older than the moment.
// Those stores may only have been down then, so no loss is declared.
func (t *Tracker) suspectWhereOld(state *metadata.State, q *search, parts []record.Partition) error {
	if len(q.recalling) == 0 {
		parts = record.AllPartitions()
	}
	unsettled := len(q.away) > 0
	for _, p := range parts {
		if slices.ContainsFunc(q.layout.Maps(), func(m *placement.Map) bool {
			return q.byMostOf(m.Replicas(p), func(r recollection) bool {
				unsettled = unsettled || r.Refilling
				return r.Liable && !r.Refilling
			})
		}) {
			q.only = append(q.only, p)
		}
	}
	if len(q.only) == 0 && unsettled {
		return errUnexplained
	} else if len(q.only) > 0 {
		// One that returns ends the whole suspicion, so it must be able to speak for all of it.
		q.away = slices.DeleteFunc(q.away, func(name string) bool {
			return len(q.recalling) > 0 && slices.ContainsFunc(q.only, func(p record.Partition) bool { return !slices.Contains(state.EverHeld(p), name) })
		})
		_ = t.suspect(q) // there is nothing to store
	}
	return nil
}
