package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// HeldBack is the home-only repeats and withdrawals that speak of no home-only report.
type HeldBack = apitypes.HeldBack

// A Release names some held-back observations.
type Release = apitypes.Release

// HeldBack lists what Release can let cross.
func (c *Client) HeldBack(ctx context.Context) (*HeldBack, error) {
	return get[HeldBack](ctx, c, "/v1/held-back", nil)
}

// Release lets some held-back observations cross, which cannot be undone. It returns those that this call released.
func (c *Client) Release(ctx context.Context, ids ...ID) (*Release, error) {
	return post[Release](ctx, c, "/v1/held-back/release", Release{IDs: ids})
}
