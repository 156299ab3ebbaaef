package client

import "context"

// HeldBack is the home-only repeats and withdrawals that speak of no home-only report.
type HeldBack struct {
	Observations []Saved `json:"observations" doc:"Each was kept at home on suspicion by an earlier release, or else marked by its sender."`
}

// A Release names some held-back observations.
type Release struct {
	IDs []ID `json:"ids" doc:"In an answer, those that this call released. The rest are not held back, or no longer."`
}

// HeldBack lists what Release can let cross.
func (c *Client) HeldBack(ctx context.Context) (*HeldBack, error) {
	return get[HeldBack](ctx, c, "/v1/held-back", nil)
}

// Release lets some held-back observations cross, which cannot be undone. It returns those that this call released.
func (c *Client) Release(ctx context.Context, ids ...ID) (*Release, error) {
	return post[Release](ctx, c, "/v1/held-back/release", Release{ids})
}
