package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// Health is how a network is, as one of its stores finds it.
type Health = apitypes.NetworkHealth

// Health asks who is down, which partitions are at risk, what each backlog waits for, and what to do. It needs no majority.
func (c *Client) Health(ctx context.Context) (*Health, error) {
	return get[Health](ctx, c, "/v1/health", nil)
}
