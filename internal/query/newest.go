package query

import (
	"cmp"
	"context"
	"time"

	"entente/internal/answer"
	"entente/internal/least"
	"entente/internal/record"
	"entente/internal/store"
	"entente/internal/treaty"
)

// A NewestRequest asks for the end of one fact's history.
type NewestRequest struct {
	answer.Key
	Limit   int      // DefaultLimit if zero
	NotesOf []string // ids of observations whose notes are wanted, however old they are
	Stale   bool
}

// Newest returns a fact's newest observations. The store that holds them picks
// them, because a busy fact has millions.
func (r *Reader) Newest(ctx context.Context, req NewestRequest) (h answer.History, err error) {
	if req.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return h, err
	}
	parts, fresh, err := newestQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Thing)}, req.Stale, req)
	if err != nil {
		return h, err
	}
	h = parts[0]
	h.Observations, h.Freshness = filled(h.Observations), fresh
	return h, nil
}

var newestQuery = store.Query[NewestRequest, answer.History]{
	Name: "newest",
	Run: func(ctx context.Context, shards []store.Shard, req NewestRequest) (answer.History, error) {
		h, wanted := answer.History{Notes: map[string]string{}}, map[string]bool{}
		for _, id := range req.NotesOf {
			wanted[id] = true
		}
		page := least.New(req.Limit, newestFirst)
		err := shards[0].EachOf(ctx, req.Key, func(r *record.Record) {
			h.Total++
			page.Add(dated{labelMS(r.Stamp.Era, r.Stamp.Latest), *r})
			if len(wanted) > 0 && r.Extra != nil && r.Extra.Note != "" {
				if id := r.ID().String(); wanted[id] {
					h.Notes[id] = r.Extra.Note
				}
			}
		})
		rule := shards[0].Picture.Policy().Rule(req.Thing, req.Attribute)
		for _, r := range page.Sorted() {
			o := answer.ObservationOf(&r.Record)
			o.Hazard = rule.Sense(r.Value) == treaty.Hazard
			h.Observations = append(h.Observations, o)
		}
		n, _ := fitting(h.Observations, maxPageBytes, observationSize)
		h.Observations = h.Observations[:n]
		return h, err
	},
}

type dated struct {
	latestMS int64
	record.Record
}

func newestFirst(a, b dated) int {
	if a.latestMS != b.latestMS {
		return cmp.Compare(b.latestMS, a.latestMS)
	}
	return cmp.Or(cmp.Compare(labelMS(b.Stamp.Era, b.Stamp.Earliest), labelMS(a.Stamp.Era, a.Stamp.Earliest)),
		record.CompareTellers(a.Teller, b.Teller), cmp.Compare(b.Seq, a.Seq))
}

// labelMS is how people read a bound. A missing one is years away on its own side.
func labelMS(era record.Era, ticks int32) int64 {
	return era.Label(time.Duration(ticks) * record.Tick).UnixMilli()
}
