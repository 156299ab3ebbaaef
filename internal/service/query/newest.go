package query

import (
	"context"
	"maps"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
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
	if len(req.NotesOf) == 0 {
		return h, nil
	}
	return h, r.addLinkedNotes(ctx, req, h.Notes)
}

// addLinkedNotes finds the notes of the inputs that a fact has by its thing's other ids.
func (r *Reader) addLinkedNotes(ctx context.Context, req NewestRequest, notes map[string]string) error {
	fact, _ := r.Fact(ctx, FactRequest{Thing: req.Thing, Attribute: req.Attribute, Limit: 1, Stale: req.Stale}) // one that cannot be read shows no inputs
	for _, req.Thing = range fact.SameAs {
		req.Limit = 1
		parts, _, err := newestQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Thing)}, req.Stale, req)
		if err != nil {
			return err
		}
		maps.Copy(notes, parts[0].Notes)
	}
	return nil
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
