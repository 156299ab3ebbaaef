package client

import (
	"context"

	"example.org/entente/internal/format/answer"
)

// Replicas is the counts and digests of one store's own partitions.
type Replicas = answer.Replicas

// Replicas returns one store's share of the status. Give the client just that store's URL.
func (c *Client) Replicas(ctx context.Context) (*Replicas, error) {
	return get[Replicas](ctx, c, "/v1/node/replicas", nil)
}
