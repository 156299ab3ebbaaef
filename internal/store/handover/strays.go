package handover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store/barrier"
)

var alarmNotHandedOver = alarm.Declare("not_handed_over", alarm.Ticket)

const handOverPatience = 5 * time.Minute

// Strays returns the partitions that a settled map has taken from this store, and of which it still has a copy.
func (g *Giver) Strays(l peers.Layout) []record.Partition {
	return record.PartitionsWhere(func(p record.Partition) bool {
		return l.ID() != "" && !l.Holds(g.Peers.Self, p) && len(g.Ledger.Frontier(p)) > 0
	})
}

func (g *Giver) hasHanded(l peers.Layout, p record.Partition) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.handed[p] == l.ID()
}

func (g *Giver) handedOver(p record.Partition, under placement.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.handed[p] = under
}

// HandedOver reports whether every stray has been handed over under a layout.
func (g *Giver) HandedOver(l peers.Layout) bool {
	return !slices.ContainsFunc(g.Strays(l), func(p record.Partition) bool { return !g.hasHanded(l, p) })
}

// runHandOver makes sure that no stray is the only copy of anything. A map can settle
// while this store is away, on the word of a peer that does not know that it was rolled back.
func (g *Giver) runHandOver() {
	var swapped placement.ID
	for progressed, said := time.Now(), false; ; {
		changed, l := g.Board.Changed(), g.Peers.Layout()
		var why error
		left := !l.Names(g.Peers.Self) && (g.drained(l) || len(g.Strays(l)) > 0)
		if left && swapped != l.ID() {
			if why = g.swapDocuments(l); why == nil {
				swapped = l.ID()
			}
		}
		for _, p := range g.Strays(l) {
			if left && swapped != l.ID() || g.hasHanded(l, p) || g.Peers.Context.Err() != nil {
				continue
			}
			if err := g.handOver(l, p); err == nil {
				g.handedOver(p, l.ID())
				progressed = time.Now()
			} else if why == nil || !errors.Is(err, errSuspect) {
				why = fmt.Errorf("partition %d: %w", p, err)
			}
		}
		if why == nil {
			why = g.allay(l)
		}
		if left {
			g.noteWithheld(why)
		}
		if why == nil && !said && g.Peers.Context.Err() == nil && g.drained(l) && len(g.Audits()) == 0 {
			// A machine that the store had left before cannot speak for its last one.
			if !g.Process.AtFormerAddress() {
				why = g.signOff()
			}
			if said = why == nil; said {
				g.Log.Info("handed everything over; this store may be switched off and retired")
			}
		}
		if why == nil {
			progressed = time.Now()
			g.Alarms.Clear(alarmNotHandedOver, g.Peers.Self)
		} else if time.Since(progressed) > handOverPatience {
			g.Alarms.Raise(alarmNotHandedOver, g.Peers.Self, "%s cannot hand over %v. Keep its disk, and check those replicas.", g.Peers.Self, why)
		}
		if !host.Pause(g.Peers.Context, time.Second, changed) {
			return
		}
	}
}

// signOff says that this store has handed over. From then on no search for a clue waits for it, so it testifies first.
func (g *Giver) signOff() error {
	if err := g.Testify(g.Peers.Context); err != nil {
		return err
	}
	return g.Board.Publish(g.Peers.Context, metadata.NewStatement(g.Identity, metadata.HandedOver, nil, false))
}

// drained reports whether this store has left the map for good, and is not still to enter it.
func (g *Giver) drained(l peers.Layout) bool {
	_, named := l.Now.Store(g.Peers.Self)
	return !named && l.ID() != "" && l.Settled() && l.ID() == g.Board.State().LatestMap().ID
}

// handOver returns once a majority of a partition's replicas have all that this store has of it.
func (g *Giver) handOver(l peers.Layout, p record.Partition) error {
	req := barrier.HoldsRequest{Map: l.ID(), Spans: g.Ledger.Frontier(p).Minus(nil)}
	_, err := g.Quorum.Gather(l.Now, req.Spans, nil, func(name string, _ []int) (quorum.Receipt, error) {
		ctx, to := g.Peers.Context, g.Peers.Get(name)
		reply, err := g.Holds(ctx, to, req)
		if err != nil || len(reply.Lacking) == 0 {
			return reply.Receipt, err
		}
		serve := func(span frontier.Span) ([]block.Block, error) { return g.Ledger.Serve(span, false) }
		if err := g.sendLacking(reply.Lacking, serve, func(b block.Block) error { return g.Put(ctx, name, req.Map, b) }); err != nil {
			return quorum.Receipt{}, err
		}
		g.Log.Info("handed over what a replica lacked", "peer", to.Name, "partition", p, "records", frontier.Count(reply.Lacking))
		if reply, err = g.Holds(ctx, to, req); err == nil && len(reply.Lacking) > 0 {
			err = errors.New(to.Name + " does not hold all that it was sent")
		}
		return reply.Receipt, err
	})
	return err
}

// DropStrays forgets the strays that have been handed over. A summary that has been retired goes to no new replica, so it is compared first.
func (g *Giver) DropStrays() {
	l := g.Peers.Layout()
	strays := slices.DeleteFunc(g.Strays(l), func(p record.Partition) bool { return !g.hasHanded(l, p) })
	// Stores may move replicas, but only the root can have one deleted.
	if len(strays) == 0 || l.Now.Repaired() {
		return
	}
	audited := record.SetOf(g.Audits())
	g.Drop(l, slices.DeleteFunc(strays, func(p record.Partition) bool { return audited[p] }))
}

// Drop deletes some strays, unless the layout has changed.
func (g *Giver) Drop(l peers.Layout, strays []record.Partition) {
	if len(strays) == 0 || !g.Standing.BeginDrop(l, strays) {
		return
	}
	g.Standing.Save()
	for _, p := range strays {
		g.Ledger.Drop(p)
		g.handedOver(p, "")
	}
	g.Standing.Release(strays)
}

// runAbsolution lifts the doubt that a lost disk casts on partitions which are not
// this store's. No refill would, and a later map may bring them here. It first makes
// sure of the map, as an empty disk may have started with an old one.
func (g *Giver) runAbsolution() {
	for host.Pause(g.Peers.Context, time.Second, g.Standing.Changed()) {
		l := g.Peers.Layout()
		others := slices.DeleteFunc(g.Standing.RecoveringUnowned(l), func(p record.Partition) bool {
			kept := l.Now.Repaired() && g.hasHanded(l, p)
			return len(g.Ledger.Frontier(p)) > 0 && !kept // see DropStrays
		})
		if len(others) == 0 || len(g.Standing.Unready(l)) > 0 || g.GatherDocuments(g.Peers.Context) != nil || g.Peers.Layout().ID() != l.ID() {
			continue
		}
		g.Standing.Release(others)
	}
}
