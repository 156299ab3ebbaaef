package client

import (
	"context"
	"net/url"
)

// A Vocabulary is the treaty in force, from which a device learns which values warn of danger.
type Vocabulary struct {
	Digest string `json:"digest" doc:"Empty before there is a treaty."`
	Treaty string `json:"treaty,omitempty" doc:"Its text, unless the caller has it."`
}

// Vocabulary returns the treaty in force, without its text if its digest is the one held.
func (c *Client) Vocabulary(ctx context.Context, held string) (*Vocabulary, error) {
	return get[Vocabulary](ctx, c, "/v1/vocabulary", url.Values{"held": {held}})
}
