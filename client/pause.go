package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// Pause stops all exchange with a partner. It takes an operator's token, and only the root key ends it.
func (c *Client) Pause(ctx context.Context, partner string) error {
	_, err := post[apitypes.Pause](ctx, c, "/v1/pauses", apitypes.Pause{Partner: partner})
	return err
}
