package query

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/store"
)

// lateAmong returns the indexes of those of a thing's unsaved records that could be retries which a new stamp would
// make look newer. It spares the logs: one that is numbered above its session's claims on its fact is new.
func lateAmong(shard store.Shard, run []record.Record) (late []int) {
	type stream struct {
		attribute string
		session   uint32
	}
	type highest struct {
		seq      uint64
		reported bool
	}
	known := map[stream]highest{}
	for i := range run {
		r := &run[i]
		if !r.Stamp.MayPrecedeItsEra() {
			continue
		}
		s := stream{r.Attribute, r.Teller.Session}
		h, asked := known[s]
		if !asked {
			h.seq, h.reported = shard.Picture.HighestSeq(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller)
			known[s] = h
		}
		if h.reported && r.Seq <= h.seq {
			late = append(late, i)
		}
	}
	return late
}
