package query

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/store"
)

// mayBeLate reports whether any of a thing's unsaved records could be a retry that a new stamp would
// make look newer. It spares the logs: one that is numbered above its session's claims on its fact is new.
func mayBeLate(shard store.Shard, run []record.Record) bool {
	type stream struct {
		attribute string
		session   uint32
	}
	lowest := map[stream]*record.Record{}
	for i := range run {
		r := &run[i]
		if s := (stream{r.Attribute, r.Teller.Session}); r.Stamp.MayPrecedeItsEra() && (lowest[s] == nil || r.Seq < lowest[s].Seq) {
			lowest[s] = r
		}
	}
	for _, r := range lowest {
		if highest, reported := shard.Picture.HighestSeq(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller); reported && r.Seq <= highest {
			return true
		}
	}
	return false
}

// heldStamps returns the stamps that a thing's history has for those of some records that must not get a new one, by index.
func heldStamps(history, run []record.Record) map[int]record.Stamp {
	held, stamps := map[record.ID]record.Stamp{}, map[int]record.Stamp{}
	for i := range history {
		if r := &history[i]; r.Teller.Source == run[0].Teller.Source {
			held[r.ID()] = r.Stamp
		}
	}
	for n := range run {
		if stamp, saved := held[run[n].ID()]; saved && run[n].Stamp.MayPrecedeItsEra() {
			stamps[n] = stamp
		}
	}
	return stamps
}
