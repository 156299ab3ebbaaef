package client

import (
	"context"
	"net/url"

	"entente/internal/answer"
)

// A LastReport is the last of its boot on a fact.
type LastReport = answer.LastReport

// Said returns the calling source's last first-hand report on a fact, in each boot that has not ended in a withdrawal.
// The witness is empty for the source itself.
func (c *Client) Said(ctx context.Context, thing, attribute, witness string) ([]LastReport, error) {
	said, err := get[answer.Said](ctx, c, "/v1/reported/fact", url.Values{"thing": {thing}, "attribute": {attribute}, "witness": {witness}})
	if err != nil {
		return nil, err
	}
	return said.Reports, nil
}
