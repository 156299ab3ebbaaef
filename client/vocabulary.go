package client

import (
	"context"
	"net/url"

	"example.org/entente/internal/format/apitypes"
)

// A Vocabulary is the treaty in force, from which a device learns which values warn of danger.
type Vocabulary = apitypes.Vocabulary

// Vocabulary returns the treaty in force, without its text if its digest is the one held.
func (c *Client) Vocabulary(ctx context.Context, held string) (*Vocabulary, error) {
	return get[Vocabulary](ctx, c, "/v1/vocabulary", url.Values{"held": {held}})
}
