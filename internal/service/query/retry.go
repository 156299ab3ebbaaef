package query

import (
	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// lateAmong returns the indexes of those of a thing's unsaved records that could be retries which a new stamp would
// make look newer. It spares the logs: one that is numbered above its session's claims on its fact is new.
func lateAmong(shard store.Shard, run []record.Record) []int {
	return outnumberedAmong(shard, run, func(i int) bool { return run[i].Stamp.MayPrecedeItsEra() })
}

// A stream is one session's claims on one attribute of a thing.
type stream struct {
	attribute string
	session   uint32
}

func streamOf(r *record.Record) stream { return stream{r.Attribute, r.Teller.Session} }

// outnumberedAmong returns the indexes of those of some records whose session has as high a number on their fact.
func outnumberedAmong(shard store.Shard, run []record.Record, among func(i int) bool) (late []int) {
	type highest struct {
		seq      uint64
		reported bool
	}
	known := map[stream]highest{}
	for i := range run {
		r := &run[i]
		if !among(i) {
			continue
		}
		s := streamOf(r)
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
