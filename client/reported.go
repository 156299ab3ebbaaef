package client

import (
	"context"
	"net/url"
	"strconv"
)

// Reported yields the calling source's highest-numbered report on each fact, under
// one boot, in partitions first to last. The records have no note, location or lineage.
// One with an Extra is no report, but a notice that the bulletin before it has been
// overtaken; see docs/api.md.
func (c *Client) Reported(ctx context.Context, boot string, first, last int, yield func([]Record) error) error {
	return c.frames(ctx, "/v1/reported", url.Values{"boot": {boot}, "first": {strconv.Itoa(first)}, "last": {strconv.Itoa(last)}}, yield)
}
