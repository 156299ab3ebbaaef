package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// A Decision asks for a ruling on a fact, or takes back the caller's rulings on it.
//
// A ruling overrules only what its author saw, which Weighed or Seen must say.
// With neither, a store saves it only if it errs toward caution, and undoes nothing of its author's.
type Decision = apitypes.Decision

// How much of a ruling reaches other networks.
const (
	SharesAll     = apitypes.SharesAll
	SharesValue   = apitypes.SharesValue // and not its reason, nor any sign of the fact's home-only reports
	SharesNothing = apitypes.SharesNothing
)

// Ruled is the answer to a Decision. A source's token may not read, so it gets no
// sentence, no value but that of its own ruling once it settles the fact, and no verdict for a withdrawal.
type Ruled = apitypes.Ruled

// Rule saves a ruling. The client's token must be that of a source whom the treaty empowers.
func (c *Client) Rule(ctx context.Context, d Decision) (*Ruled, error) {
	return post[Ruled](ctx, c, "/v1/rulings", d)
}
