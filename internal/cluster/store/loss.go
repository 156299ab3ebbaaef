package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

var alarmDataLost = alarm.Declare("data_lost", alarm.Page)

const lossWayOut = "Restore a backup with 'entente restore', or go on without what is lost with 'entente accept-loss'"

// diskName is how a charter.Loss names a store's incarnation.
func diskName(store string, i incarnation) string {
	return fmt.Sprintf("%s/%016x/%d", store, uint64(i.Disk), i.Losses)
}

// lossOf returns the loss that a store must declare before it counts again for a partition whose
// coverage is lost. It is nil while the map may be long past. The caller holds st.mu.
func (st *standing) lossOf(self string, p record.Partition) *metadata.Loss {
	if st.replicas.Durable().Blank {
		return nil
	}
	disks, all := st.replicas.LostDisks(p)
	disks = append(disks, diskName(self, st.Incarnation))
	slices.Sort(disks)
	return &metadata.Loss{Disks: disks, Documents: all}
}

func declared(state *metadata.State, disk string, p record.Partition) bool {
	return slices.ContainsFunc(state.Losses(), func(l metadata.Loss) bool {
		return slices.Contains(l.Disks, disk) && slices.Contains(l.Partitions, p)
	})
}

// runLosses declares the losses that refills have found, in few documents.
func (s *Store) runLosses() {
	const gathering = 250 * time.Millisecond
	st := &s.standing
	for host.Pause(s.ctx, gathering, nil) {
		losses := map[string]*metadata.Loss{}
		st.mu.Lock()
		for p, loss := range st.undeclared {
			if loss != nil {
				key := strings.Join(loss.Disks, " ")
				if losses[key] == nil {
					losses[key] = loss
				}
				losses[key].Partitions, st.undeclared[p] = append(losses[key].Partitions, record.Partition(p)), nil
			}
		}
		st.mu.Unlock()
		var all []metadata.Loss
		for _, key := range slices.Sorted(maps.Keys(losses)) {
			all = append(all, *losses[key])
		}
		s.declare(all...)
	}
}

func (s *Store) newLoss(l metadata.Loss) metadata.Document {
	if now := time.Now(); now.After(l.At) {
		l.At = now
	}
	l.Life, l.At = max(l.Life, uint64(s.writer.Life())), l.At.UTC().Truncate(time.Second)
	return metadata.NewLoss(s.Identity, l)
}

func (s *Store) declare(losses ...metadata.Loss) {
	if len(losses) == 0 {
		return
	}
	var docs []metadata.Document
	for _, l := range losses {
		docs = append(docs, s.newLoss(l))
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	if err := s.Board.Publish(ctx, docs...); err != nil {
		s.Log.Warn("a loss is declared here, and left to gossip", "error", err)
	}
}

// describeLoss says what some open losses amount to.
func describeLoss(home string, open []metadata.Loss) string {
	var lost partitionSet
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

func (s *Store) lossAlarms() map[string]string {
	if open := s.Board.State().OpenLosses(); len(open) > 0 {
		return map[string]string{s.home: describeLoss(s.home, open) + "."}
	} else if err := s.unlessStranded(); err != nil {
		return map[string]string{s.home: strings.TrimPrefix(err.Error(), rpc.ErrUnavailable.Error()+": ") + "."}
	} else if suspected := s.Board.State().Suspicions(); len(suspected) > 0 {
		return map[string]string{s.home: describeSuspicion(s.home, suspected[0]) + "."}
	}
	return nil
}

// unlessStranded fails at a store that has lost its documents, and is the only one in the map of its folder. It cannot tell
// a network that has lost its one disk from one that has since grown, so it waits for a peer or for the operator.
func (s *Store) unlessStranded() error {
	l := s.layout()
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	if s.standing.stranded(l) {
		return fmt.Errorf("%w: the disk of %s was empty or damaged, and it knows of no other store. If %s has others, start them. If not, it has lost its data. %s",
			rpc.ErrUnavailable, s.name, s.home, lossWayOut)
	}
	return nil
}

func (st *standing) stranded(l layout) bool {
	return st.replicas.Durable().Blank && l.Settled() && len(l.Now.Stores) == 1
}

// trustMap takes an operator's attempt to end a loss as word that the map in force here is the network's.
func (st *standing) trustMap() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.replicas.Durable().Blank {
		st.replicas.SetBlank(false)
		st.dirty = true
		st.changed.Raise()
	}
}

// unlessLost fails if some open loss passes a test.
func (s *Store) unlessLost(matters func(metadata.Loss) bool) error {
	if open := s.Board.State().OpenLosses(); slices.ContainsFunc(open, matters) {
		return fmt.Errorf("%w: %s", rpc.ErrUnavailable, describeLoss(s.home, open))
	}
	return s.unlessStranded()
}

// unlessWhole fails while any of some partitions may lack something that was saved.
func (s *Store) unlessWhole(parts []record.Partition) error {
	return s.unlessLost(func(l metadata.Loss) bool {
		lost := setOf(l.Partitions)
		return slices.ContainsFunc(parts, func(p record.Partition) bool { return lost[p] })
	})
}

// KnowsRevocations fails while the network may have forgotten whom it revoked.
func (s *Store) KnowsRevocations() error {
	return s.unlessLost(func(l metadata.Loss) bool { return l.Documents })
}

// lastLoss labels answers with an open loss, or else a suspected one, or else the latest. It is nil if there has been none.
func (s *Store) lastLoss() (last *answer.Loss) {
	if s.unlessStranded() != nil {
		return &answer.Loss{At: s.life.Began().UTC()}
	}
	state := s.Board.State()
	losses := state.OpenLosses()
	if len(losses) == 0 {
		losses = state.Suspicions()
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

type mendingKey struct{}

// mending marks the context of work that ends a loss. Its queries are answered while one is open.
func mending(ctx context.Context) context.Context { return context.WithValue(ctx, mendingKey{}, true) }

// readyQuery only shows that some replica answers for each partition.
var readyQuery = Query[struct{}, struct{}]{Name: "ready", Run: func(context.Context, []Shard, struct{}) (struct{}, error) { return struct{}{}, nil }}

// ErrNoLoss means that there has never been a loss to end.
var ErrNoLoss = errors.New("the network has no open loss")

// EndLoss lets the network answer as whole again. how is charter.Restored or charter.Accepted.
// Calling it again is harmless, since a client may put one call to several stores.
func (s *Store) EndLoss(ctx context.Context, how string) error {
	if err := s.goOnWithWhatRemains(ctx, nil); err != nil {
		return err
	}
	// A partition is ready only once its loss has been declared.
	if _, _, err := readyQuery.Ask(mending(ctx), s, nil, false, struct{}{}); err != nil {
		return err
	}
	if err := s.GatherDocuments(ctx); err != nil {
		return err
	}
	state := s.Board.State()
	if len(state.Losses())+len(state.Suspicions()) == 0 {
		return ErrNoLoss
	}
	return s.Board.Publish(ctx, state.EndLosses(s.Identity, how)...)
}
