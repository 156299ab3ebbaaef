package loss

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
)

// A device holds the time token of its last receipt, and shows it with its next report. So it is a witness of how far the network's disks had got.

// runWitnesses looks into each token that the keeper has been shown and does not recall.
func (t *Tracker) runWitnesses() {
	const again = time.Second
	open := map[string]timekeeper.Moment{} // by signer
	for {
		wake, wait := t.Keeper.Surprised(), time.Hour
		for signer, m := range t.Keeper.Surprises() {
			if m.Label().After(open[signer].Label()) {
				open[signer] = m
			}
		}
		for signer, m := range open {
			if t.checkToken(signer, m) == nil {
				delete(open, signer)
			} else {
				wait = again
			}
		}
		if !host.Pause(t.Peers.Context, wait, wake) {
			return
		}
	}
}

// checkToken fails if the token must be looked into again.
func (t *Tracker) checkToken(signer string, m timekeeper.Moment) error {
	state, l := t.Board.State(), t.Peers.Layout()
	if !l.Names(signer) || slices.ContainsFunc(state.Losses(), func(loss metadata.Loss) bool { return loss.Documents && !m.Label().After(loss.At) }) {
		return nil
	}
	// As a rule the signer recalls it, and nobody else need be asked.
	q := &search{clue: clue{Moment: &m}, layout: l, signer: signer}
	if t.carryOut(q, []string{signer}) || len(q.away) == 0 && !q.lacking[signer].Liable || len(state.OpenLosses()) > 0 {
		return nil
	}
	var names []string
	for _, node := range l.Now.Stores {
		names = append(names, node.Name)
	}
	if q.replicas = [][]string{names}; t.askWithFormer(q, names) {
		return nil
	}
	// A majority confirmed the moment, but only the signer is sure to have saved it, and new disks know nothing of it.
	if reply, answered := q.lacking[signer]; answered && !reply.Liable {
		return nil
	} else if !answered && !q.byMost(func(r recollection) bool { return r.Liable }) {
		return errUnexplained
	}
	// A copy of the network founds an era of its own. So do stores that are restarted, and then rolled back to before that.
	if q.lackedByMost() && t.Keeper.Recalls(m) != timekeeper.CutShort && q.startedBy(func(start watermark.Point) bool {
		return m.Label().After(timekeeper.Moment{Era: start.Era, MS: start.MS}.Label())
	}) {
		_ = t.suspect(q) // there is nothing to store
		return nil
	}
	return t.conclude(q)
}
