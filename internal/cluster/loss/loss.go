package loss

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

var alarmDataLost = alarm.Declare("data_lost", alarm.Page)

const lossWayOut = "Restore a backup with 'entente restore', or go on without what is lost with 'entente accept-loss'"

// runLosses declares the losses that refills have found, in few documents.
func (t *Tracker) runLosses() {
	const gathering = 250 * time.Millisecond
	// Stores that have all lost their disks may be machines that the network has left. It calls those more often than this.
	const dismissedWithin = 6 * time.Second
	for started := time.Now(); host.Pause(t.Peers.Context, gathering, nil); {
		found := t.Standing.TakeUndeclared()
		if time.Since(started) < dismissedWithin && slices.ContainsFunc(found, func(l metadata.Loss) bool { return l.Documents && len(l.Disks) > 1 }) {
			t.Process.Bereft.Store(true)
			continue
		}
		if t.declare(found...); time.Since(started) >= dismissedWithin {
			t.Process.Bereft.Store(false)
		}
	}
}

func (t *Tracker) newLoss(l metadata.Loss) metadata.Document {
	if now := time.Now(); now.After(l.At) {
		l.At = now
	}
	l.Life, l.At = max(l.Life, uint64(t.WritingLife())), l.At.UTC().Truncate(time.Second)
	if state := t.Board.State(); !l.RolledBack && !l.OfAbsentStore() {
		l.NeedsSite = max(l.NeedsSite, state.SiteAfter(state.LeftByMoves(l)))
		l.Site, l.Map = state.Site(state.Home()), state.LatestMap().ID.Root()
	}
	return metadata.NewLoss(t.Identity, l)
}

func (t *Tracker) declare(losses ...metadata.Loss) {
	if len(losses) == 0 {
		return
	}
	var docs []metadata.Document
	for _, l := range losses {
		docs = append(docs, t.newLoss(l))
	}
	ctx, cancel := context.WithTimeout(t.Peers.Context, peers.CallTimeout)
	defer cancel()
	if err := t.Board.Publish(ctx, docs...); err != nil {
		t.Log.Warn("a loss is declared here, and left to gossip", "error", err)
	}
}

// describeLoss says what some open losses amount to.
func describeLoss(home string, open []metadata.Loss) string {
	var lost record.PartitionSet
	var stores []string
	for _, l := range open {
		if l.RolledBack {
			return fmt.Sprintf("%s has been rolled back: a partner, a backup or a device holds something of its own that none of its stores has. %s", home, lossWayOut)
		}
		for _, p := range l.Partitions {
			lost[p] = true
		}
		for _, disk := range l.Disks {
			name, _, _ := strings.Cut(disk, "/")
			stores = append(stores, name)
		}
	}
	slices.Sort(stores)
	return fmt.Sprintf("%s may have lost saved reports in %d of %d partitions, as the disks of %.200s were all empty or damaged. %s",
		home, len(record.PartitionsWhere(func(p record.Partition) bool { return lost[p] })), record.Partitions, strings.Join(slices.Compact(stores), ", "), lossWayOut)
}

func (t *Tracker) lossAlarms() map[string]string {
	var said []string
	if open := t.Board.State().OpenLosses(); len(open) > 0 {
		said = append(said, describeLoss(t.Identity.Network, open)+".")
	}
	if t.Board.State().AwaitsTakeover() {
		said = append(said, "No report is taken, as "+metadata.ErrRebuilt.Error()+".")
	} else if metadata.AwaitsClaim(t.Board.State(), record.AllPartitions()...) {
		said = append(said, "No report is taken in those partitions, as "+metadata.ErrUnclaimed.Error()+".")
	}
	if len(said) > 0 {
		return map[string]string{t.Identity.Network: strings.Join(said, " ")}
	} else if err := t.UnlessStranded(); err != nil {
		return map[string]string{t.Identity.Network: strings.TrimPrefix(err.Error(), rpc.ErrUnavailable.Error()+": ") + "."}
	} else if suspected := t.Board.State().Suspicions(); len(suspected) > 0 {
		return map[string]string{t.Identity.Network: describeSuspicions(t.Identity.Network, suspected)}
	}
	return nil
}

// UnlessStranded fails at a store that has lost its documents, and is the only one in the map of its folder. It cannot tell
// a network that has lost its one disk from one that has since grown, so it waits for a peer or for the operator.
func (t *Tracker) UnlessStranded() error {
	if t.Standing.Stranded() {
		return fmt.Errorf("%w: the disk of %s was empty or damaged, and it knows of no other store. If %s has others, start them. If not, it has lost its data. %s",
			rpc.ErrUnavailable, t.Peers.Self, t.Identity.Network, lossWayOut)
	}
	return nil
}

// unlessLost fails if some open loss passes a test.
func (t *Tracker) unlessLost(matters func(metadata.Loss) bool) error {
	if open := t.Board.State().OpenLosses(); slices.ContainsFunc(open, matters) {
		return fmt.Errorf("%w: %s", rpc.ErrUnavailable, describeLoss(t.Identity.Network, open))
	}
	return t.UnlessStranded()
}

// UnlessWhole fails while any of some partitions may lack something that was saved.
func (t *Tracker) UnlessWhole(parts []record.Partition) error {
	if t.Board.State().AwaitsTakeover() {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrRebuilt)
	}
	return t.unlessLost(func(l metadata.Loss) bool {
		lost := record.SetOf(l.Partitions)
		return slices.ContainsFunc(parts, func(p record.Partition) bool { return lost[p] })
	})
}

// KnowsRevocations fails while the network may have forgotten whom it revoked.
func (t *Tracker) KnowsRevocations() error {
	return t.unlessLost(func(l metadata.Loss) bool { return l.Documents })
}

// Last labels answers with an open loss, or else a suspected one, or else the latest. It is nil if there has been none.
func (t *Tracker) Last() (last *answer.Loss) {
	if t.UnlessStranded() != nil {
		return &answer.Loss{At: t.Life.Began().UTC()}
	}
	state := t.Board.State()
	losses := state.OpenLosses()
	if len(losses) == 0 {
		// Beside one emptied disk nothing suggests a loss. The other replicas only stay unconfirmed, which answers say.
		losses = slices.DeleteFunc(slices.Clone(state.Suspicions()), func(l metadata.Loss) bool { return l.Suspicion.Emptied })
	}
	if len(losses) == 0 {
		losses = state.Losses()
	}
	for _, l := range losses {
		if last == nil || l.At.After(last.At) {
			last = &answer.Loss{At: l.At, RolledBack: l.RolledBack, Suspected: l.Suspicion != nil, Ended: l.Ended}
		}
	}
	return last
}

// ErrNoLoss means that there has never been a loss to end.
var ErrNoLoss = errors.New("the network has no open loss")

// DeclareRollback takes an operator's word that the disks were put back to an earlier state. That can only have been before this
// store started, so a loss that has been open or suspected since then already stands for it.
func (t *Tracker) DeclareRollback(ctx context.Context) error {
	if err := t.awaitLosses(ctx); err != nil {
		return err
	}
	t.declaring <- struct{}{}
	defer func() { <-t.declaring }()
	state := t.Board.State()
	sinceStart := func(l metadata.Loss) bool { return !l.Date().Before(t.Life.Began().Truncate(time.Second)) }
	if len(state.OpenLosses())+len(state.Suspicions()) > 0 || t.beganInLoss || state.LossMark() != t.firstMark && slices.ContainsFunc(state.Losses(), sinceStart) {
		return nil
	}
	loss := metadata.Loss{Partitions: record.AllPartitions(), Documents: true, RolledBack: true}
	loss.Disks = []string{standing.DiskName(t.Peers.Self, quorum.Incarnation{Disk: t.Life})}
	return t.Board.Publish(ctx, t.newLoss(loss))
}

// awaitLosses returns once this store knows of every loss that the stores can find by themselves.
func (t *Tracker) awaitLosses(ctx context.Context) error {
	if err := t.GoOnWithWhatRemains(ctx, nil); err != nil {
		return err
	}
	// A partition is ready only once its loss has been declared.
	if err := t.AwaitReplicas(ctx); err != nil {
		return err
	}
	return t.GatherDocuments(ctx)
}

// End lets the network answer as whole again. how is metadata.Restored or metadata.Accepted.
// Calling it again is harmless, since a client may put one call to several stores.
func (t *Tracker) End(ctx context.Context, how string) error {
	if err := t.awaitLosses(ctx); err != nil {
		return err
	}
	state := t.Board.State()
	if len(state.Losses())+len(state.Suspicions()) == 0 {
		return ErrNoLoss
	}
	return t.Board.Publish(ctx, state.EndLosses(t.Identity, how)...)
}
