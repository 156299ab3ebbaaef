package client

import (
	"context"

	"example.org/entente/internal/format/answer"
)

// Links is one store's view of the other networks.
type Links = answer.Links

// Links returns how old each other network's data is, and what is still to come. It needs no majority.
func (c *Client) Links(ctx context.Context) (*Links, error) {
	return get[Links](ctx, c, "/v1/links", nil)
}
