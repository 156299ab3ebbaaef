package client

import (
	"context"
	"net/url"
	"time"

	"example.org/entente/internal/format/answer"
)

// Arrivals is what came from other networks, and when.
type Arrivals = answer.Arrivals

// Arrivals returns those of the hour that begins at from, on the network's own timeline.
func (c *Client) Arrivals(ctx context.Context, from time.Time) (*Arrivals, error) {
	return get[Arrivals](ctx, c, "/v1/arrivals", url.Values{"from": {from.Format(time.RFC3339Nano)}})
}
