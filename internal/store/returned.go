package store

import (
	"fmt"
	"slices"

	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/platform/alarm"
	"entente/internal/route"
)

var alarmReturned = alarm.Declare("reports_returned", alarm.Ticket)

// checkReturned looks into those of some verified blocks that are home's own.
func (s *Store) checkReturned(partner string, blocks []block.Block) {
	for i := range blocks {
		if s.isHome(blocks[i].Span.Log) && len(s.Board.State().OpenLosses()) == 0 {
			s.explainReturn(partner, &blocks[i])
		}
	}
}

// explainReturn tells the operator why a partner has handed back a block, if no replica has it.
// The store that sealed it once held it. Unless that store's disk is
// known to have been lost since, the whole network is older than it thinks.
//
// The wall clocks in lives only choose between three ways to tell the operator.
func (s *Store) explainReturn(partner string, b *block.Block) {
	state, l := s.Board.State(), s.layout()
	life := b.Span.Log.Life
	key, _ := state.Key(s.home, b.Seal.Key)
	var sealer *receipt
	for _, name := range l.holders(b.Span.Log.Partition) {
		reply, err := s.peer(name).holds(s.ctx, holdsRequest{l.id(), []frontier.Span{b.Span}})
		if err != nil || len(reply.Lacking) == 0 || len(reply.Receipt.Uncounted) > 0 {
			return // a replica that is away may have it
		}
		if name == key.Node {
			sealer = &reply.Receipt
		}
	}
	known := slices.ContainsFunc(state.Losses(), func(loss charter.Loss) bool { return mayHaveLost(frontier.Life(loss.Life), life) })
	switch {
	case known:
	// A report can cross before it is saved, so one lost disk explains this much.
	case sealer == nil || sealer.Incarnation.Losses > 0 || mayHaveLost(sealer.Incarnation.Disk, life):
		s.Alarms.Note(alarmReturned, "partner "+partner,
			"%s has handed back reports of %s that no replica held, and that %s had lost. If more than its disk was lost or rolled back, restore a backup.",
			partner, s.home, key.Node)
	case life.Began().After(sealer.Mark.Life.Began()):
		s.Alarms.Note(route.AlarmCopied, s.home,
			"%s holds reports under the key of %s that it never made, so a copy of %s is running and linked. Switch the copy off, and revoke the sources that it used.",
			partner, key.Node, s.home)
	default:
		s.declare(charter.Loss{
			Disks:      []string{fmt.Sprintf("%s/%016x", key.Node, uint64(sealer.Mark.Life))},
			Partitions: allPartitions(), Documents: true, RolledBack: true,
		})
	}
}

// mayHaveLost reports whether a disk that was put in doubt as one life began may have held the logs of another.
func mayHaveLost(doubted, other frontier.Life) bool {
	return other != doubted && !other.Began().After(doubted.Began())
}
