package client

import (
	"context"
	"net/url"

	"example.org/entente/internal/format/answer"
)

// A LastReport is the one that stands in its boot, on a fact.
type LastReport = answer.LastReport

// Said returns the calling source's first-hand reports on a fact that stand in their own boots.
// The witness is empty for the source itself.
func (c *Client) Said(ctx context.Context, thing, attribute, witness string) ([]LastReport, error) {
	said, err := get[answer.Said](ctx, c, "/v1/reported/fact", url.Values{"thing": {thing}, "attribute": {attribute}, "witness": {witness}})
	if err != nil {
		return nil, err
	}
	return said.Reports, nil
}
