package client

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
)

// Working through the queue. internal/service/assignments/README.md describes each field.
type (
	// A Queue is a page of one reader's part of the queue.
	Queue = answer.Queue
	// A QueueEntry is a queued fact, and how the work on it stands.
	QueueEntry = answer.QueueEntry
	// An Assign takes entries, puts them off, or ends either.
	Assign = apitypes.Assign
	// An AssignEntry names an entry.
	AssignEntry = apitypes.AssignEntry
	// Assigned says which entries colleagues had taken.
	Assigned = apitypes.Assigned
	// A Bulk previews, makes or undoes many rulings.
	Bulk = apitypes.Bulk
	// A BulkEntry is one of those.
	BulkEntry = apitypes.BulkEntry
	// A BulkResult is what became of one.
	BulkResult = apitypes.BulkResult
)

// The actions of an Assign.
const (
	ActionTake    = apitypes.ActionTake
	ActionPutOff  = apitypes.ActionPutOff
	ActionRelease = apitypes.ActionRelease
)

// MaxBulk is the most entries of one Bulk or Assign.
const MaxBulk = apitypes.MaxBulk

// Queue is Contested with names, counts and who is working on what. It takes the parameters mine, reason and show.
func (c *Client) Queue(ctx context.Context, options ...ReadOption) (*Queue, error) {
	return get[Queue](ctx, c, "/v1/queue", query(options))
}

// Assign takes entries of the queue, or puts them off. It needs an officer's or operator's token.
func (c *Client) Assign(ctx context.Context, a Assign) (*Assigned, error) {
	return change[Assigned](ctx, c, "/v1/queue", a)
}

// RuleBulk returns a result for each entry, which may have an Error of its own. It needs an officer's token.
func (c *Client) RuleBulk(ctx context.Context, b Bulk) ([]BulkResult, error) {
	ruled, err := post[apitypes.BulkRuled](ctx, c, "/v1/rulings/bulk", b)
	if err != nil {
		return nil, err
	}
	return ruled.Results, nil
}
