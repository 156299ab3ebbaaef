package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// Unconfirmed returns the stores that do not confirm every sharing rule when they are asked. It takes an operator's token.
func (c *Client) Unconfirmed(ctx context.Context) ([]string, error) {
	u, err := get[apitypes.Unconfirmed](ctx, c, "/v1/sharing/unconfirmed", nil)
	if err != nil {
		return nil, err
	}
	return u.Stores, nil
}
