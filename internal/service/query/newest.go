package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/store"
)

// A NewestRequest asks for the end of one fact's history.
type NewestRequest struct {
	answer.Key
	Limit   int      // DefaultLimit if zero
	NotesOf []string // ids of observations whose notes are wanted, however old they are
	Stale   bool
}

// Newest returns a fact's newest observations, under any of its thing's agreed ids. The store that holds
// them picks them, because a busy fact has millions.
func (r *Reader) Newest(ctx context.Context, req NewestRequest) (h answer.History, err error) {
	if req.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return h, err
	}
	ids, linked, err := r.agreedIDs(ctx, req.Thing, req.Stale)
	if err != nil {
		return h, err
	}
	h = answer.History{Observations: []answer.Observation{}, Notes: map[string]string{}, Freshness: linked}
	for _, req.Thing = range ids {
		parts, fresh, err := newestQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Thing)}, req.Stale, req)
		if err == nil {
			h.Freshness, err = r.Links.Join(fresh, h.Freshness)
		}
		if err != nil {
			return answer.History{}, err
		}
		h.Observations, h.Total = append(h.Observations, parts[0].Observations...), h.Total+parts[0].Total
		maps.Copy(h.Notes, parts[0].Notes)
	}
	if len(ids) > 1 {
		slices.SortStableFunc(h.Observations, newestFirst)
		n, _ := fitting(h.Observations[:min(req.Limit, len(h.Observations))], maxPageBytes, observationSize)
		h.Observations = h.Observations[:n]
	}
	return h, nil
}

// newestFirst takes a report with no latest bound for the newest.
func newestFirst(a, b answer.Observation) int {
	latest := func(o *answer.Observation) int64 {
		if o.Latest == nil {
			return math.MaxInt64
		}
		return o.Latest.UnixMilli()
	}
	return cmp.Compare(latest(&b), latest(&a))
}

var newestQuery = store.Query[NewestRequest, answer.History]{
	Name: "newest",
	Run: func(ctx context.Context, shards []store.Shard, req NewestRequest) (answer.History, error) {
		var notesOf []record.ID
		for _, text := range req.NotesOf {
			if id := new(record.ID); id.UnmarshalText([]byte(text)) == nil {
				notesOf = append(notesOf, *id)
			}
		}
		newest, err := shards[0].Newest(ctx, req.Key, req.Limit, notesOf)
		h := answer.History{Total: newest.Total, Notes: map[string]string{}}
		for id, note := range newest.Notes {
			h.Notes[id.String()] = note
		}
		rule := shards[0].Picture.Policy().Rule(req.Thing, req.Attribute)
		for i := range newest.Records {
			o := answer.ObservationOf(&newest.Records[i])
			o.Hazard = rule.Sense(newest.Records[i].Value) == treaty.Hazard
			h.Observations = append(h.Observations, o)
		}
		n, _ := fitting(h.Observations, maxPageBytes, observationSize)
		h.Observations = h.Observations[:n]
		return h, err
	},
}
