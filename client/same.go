package client

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
)

type (
	// A Statement is an officer's word on whether each of some pairs of ids is one thing, or the first a part of the second.
	Statement = apitypes.Statement
	// Stated is the answer to one.
	Stated = apitypes.Stated
	// A PairResult is what became of one of its pairs.
	PairResult = apitypes.PairResult
	// Pairs is a page of pairs of ids, and what the networks say of each.
	Pairs = answer.Pairs
)

// Same saves a statement for the caller's network. It is harmless to repeat.
func (c *Client) Same(ctx context.Context, s Statement) (*Stated, error) {
	return change[Stated](ctx, c, "/v1/same", s)
}

// Pairs returns a page of the pairs of ids of which some network has spoken.
func (c *Client) Pairs(ctx context.Context, options ...ReadOption) (*Pairs, error) {
	return get[Pairs](ctx, c, "/v1/same", query(options))
}
