package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// An Acknowledgement accepts that other networks show a less cautious value of a fact, since they are not told of its home-only
// reports. It ends the reason "withheld" while the report behind the value at home, and the value abroad, stay as they are.
type Acknowledgement = apitypes.Acknowledgement

// Acknowledge saves an acknowledgement if the fact needs one, and returns the fact with its first input. The client's token must be an officer's.
func (c *Client) Acknowledge(ctx context.Context, a Acknowledgement) (*Fact, error) {
	return post[Fact](ctx, c, "/v1/acknowledgements", a)
}
