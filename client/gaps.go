package client

import (
	"context"
	"math"
	"time"

	"example.org/entente/internal/format/apitypes"
)

// Gaps are the times of unknown length in which all of a network's stores were down. All-clears from before one are overdue.
type Gaps = apitypes.Gaps

// Gaps lists them.
func (c *Client) Gaps(ctx context.Context) (*Gaps, error) { return get[Gaps](ctx, c, "/v1/gaps", nil) }

// BoundGap gives an operator's word that the gap before an era lasted at most some time. It returns the gaps that are left.
func (c *Client) BoundGap(ctx context.Context, era string, most time.Duration) (*Gaps, error) {
	return post[Gaps](ctx, c, "/v1/gaps", apitypes.GapBound{Era: era, Seconds: int64(math.Ceil(most.Seconds()))})
}
