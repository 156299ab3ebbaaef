package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/barrier"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
)

var alarmNotHandedOver = alarm.Declare("not_handed_over", alarm.Ticket)

const handOverPatience = 5 * time.Minute

// strays returns the partitions that a settled map has taken from this store, and of which it still has a copy.
func (s *Store) strays(l layout) []record.Partition {
	return record.PartitionsWhere(func(p record.Partition) bool {
		return l.ID() != "" && !l.Holds(s.name, p) && len(s.ledger.Frontier(p)) > 0
	})
}

func (s *Store) hasHanded(l layout, p record.Partition) bool {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	return s.standing.handed[p] == l.ID()
}

func (st *standing) handedOver(p record.Partition, under placement.ID) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.handed[p] = under
}

// runHandOver makes sure that no stray is the only copy of anything. A map can settle
// while this store is away, on the word of a peer that does not know that it was rolled back.
func (s *Store) runHandOver() {
	var swapped placement.ID
	for progressed, said := time.Now(), false; ; {
		changed, l := s.Board.Changed(), s.layout()
		var why error
		left := !l.Names(s.name) && (s.drained(l) || len(s.strays(l)) > 0)
		if left && swapped != l.ID() {
			if why = s.swapDocuments(l); why == nil {
				swapped = l.ID()
			}
		}
		for _, p := range s.strays(l) {
			if left && swapped != l.ID() || s.hasHanded(l, p) || s.ctx.Err() != nil {
				continue
			}
			if err := s.handOver(l, p); err == nil {
				s.standing.handedOver(p, l.ID())
				progressed = time.Now()
			} else if why == nil || !errors.Is(err, errSuspect) {
				why = fmt.Errorf("partition %d: %w", p, err)
			}
		}
		if left {
			s.noteWithheld(why)
		}
		if why == nil && !said && s.ctx.Err() == nil && s.drained(l) && len(s.auditor.Due()) == 0 {
			// A machine that the store had left before cannot speak for its last one.
			if !s.Process.AtFormerAddress() {
				why = s.Board.Publish(s.ctx, metadata.NewStatement(s.Identity, metadata.HandedOver, nil, false))
			}
			if said = why == nil; said {
				s.Log.Info("handed everything over; this store may be switched off and retired")
			}
		}
		if why == nil {
			progressed = time.Now()
			s.Alarms.Clear(alarmNotHandedOver, s.name)
		} else if time.Since(progressed) > handOverPatience {
			s.Alarms.Raise(alarmNotHandedOver, s.name, "%s cannot hand over %v. Keep its disk, and check those replicas.", s.name, why)
		}
		if !host.Pause(s.ctx, time.Second, changed) {
			return
		}
	}
}

// drained reports whether this store has left the map for good, and is not still to enter it.
func (s *Store) drained(l layout) bool {
	_, named := l.Now.Store(s.name)
	return !named && l.ID() != "" && l.Settled() && l.ID() == s.Board.State().LatestMap().ID
}

// handOver returns once a majority of a partition's replicas have all that this store has of it.
func (s *Store) handOver(l layout, p record.Partition) error {
	req := barrier.HoldsRequest{Map: l.ID(), Spans: s.ledger.Frontier(p).Minus(nil)}
	_, err := s.quorum(l, req.Spans, nil, func(ctx context.Context, to *peer, _ []int) (receipt, error) {
		reply, err := s.barrier.Holds(ctx, to.Peer, req)
		if err != nil || len(reply.Lacking) == 0 {
			return reply.Receipt, err
		}
		serve := func(span frontier.Span) ([]block.Block, error) { return s.ledger.Serve(span, false) }
		if err := s.sendLacking(reply.Lacking, serve, func(b block.Block) error {
			put := putRequest{Map: req.Map}
			put.add(b)
			_, err := to.put(ctx, put)
			return err
		}); err != nil {
			return receipt{}, err
		}
		s.Log.Info("handed over what a replica lacked", "peer", to.Name, "partition", p, "records", frontier.Count(reply.Lacking))
		if reply, err = s.barrier.Holds(ctx, to.Peer, req); err == nil && len(reply.Lacking) > 0 {
			err = errors.New(to.Name + " does not hold all that it was sent")
		}
		return reply.Receipt, err
	})
	return err
}

// dropStrays forgets the strays that have been handed over. A summary that has been retired goes to no new replica, so it is compared first.
func (s *Store) dropStrays() {
	l := s.layout()
	strays := slices.DeleteFunc(s.strays(l), func(p record.Partition) bool { return !s.hasHanded(l, p) })
	// Stores may move replicas, but only the root can have one deleted.
	if len(strays) == 0 || l.Now.Repaired() {
		return
	}
	for _, c := range s.auditor.Due() {
		strays = slices.DeleteFunc(strays, func(p record.Partition) bool { return p == c.Opening.Key.Partition })
	}
	s.drop(l, strays)
}

func (s *Store) drop(l layout, strays []record.Partition) {
	if len(strays) == 0 || !s.beginDrop(l, strays) {
		return
	}
	s.saveNotes()
	for _, p := range strays {
		s.ledger.Drop(p)
		s.standing.handedOver(p, "")
	}
	s.standing.release(strays)
}

// beginDrop is replica.Set.BeginDrop, unless the layout has changed.
func (s *Store) beginDrop(l layout, strays []record.Partition) bool {
	st := &s.standing
	st.mu.Lock()
	defer st.mu.Unlock()
	if !l.Same(s.layout()) {
		return false
	}
	for _, p := range strays {
		st.replicas.BeginDrop(p)
		st.forget(p)
	}
	return true
}

func (st *standing) release(parts []record.Partition) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range parts {
		st.replicas.Release(p)
		st.forget(p)
	}
}

func (st *standing) isDropping(parts []record.Partition) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.ContainsFunc(parts, func(p record.Partition) bool { return st.replicas.Durable().Dropping[p] })
}

// runAbsolution lifts the doubt that a lost disk casts on partitions which are not
// this store's. No refill would, and a later map may bring them here. It first makes
// sure of the map, as an empty disk may have started with an old one.
func (s *Store) runAbsolution() {
	st := &s.standing
	for host.Pause(s.ctx, time.Second, st.changed.Wait()) {
		l := s.layout()
		st.mu.Lock()
		others := record.PartitionsWhere(func(p record.Partition) bool { return st.replicas.Durable().Recovering[p] && !l.Holds(s.name, p) })
		st.mu.Unlock()
		others = slices.DeleteFunc(others, func(p record.Partition) bool {
			kept := l.Now.Repaired() && s.hasHanded(l, p)
			return len(s.ledger.Frontier(p)) > 0 && !kept // see dropStrays
		})
		if len(others) == 0 || len(s.unready(l)) > 0 || s.GatherDocuments(s.ctx) != nil || s.layout().ID() != l.ID() {
			continue
		}
		st.release(others)
	}
}
