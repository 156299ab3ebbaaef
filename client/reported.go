package client

import (
	"context"
	"net/url"
	"strconv"

	"entente/internal/answer"
)

// Reported yields the calling source's highest-numbered report on each fact, under
// one boot, in partitions first to last. The records have no note, location or lineage.
// One with an Extra is no report, but a notice that the bulletin before it has been
// overtaken; see docs/api.md.
func (c *Client) Reported(ctx context.Context, boot string, first, last int, yield func([]Record) error) error {
	return c.Recall(ctx, boot, "", first, last, yield)
}

// Recall is Reported for the feed of an issuer, which may be "self". Its notices give
// the issuer's newest bulletin, whoever told it, and say if another witness has
// since said otherwise.
func (c *Client) Recall(ctx context.Context, boot, issuer string, first, last int, yield func([]Record) error) error {
	query := url.Values{"boot": {boot}, "issuer": {issuer}, "first": {strconv.Itoa(first)}, "last": {strconv.Itoa(last)}}
	return c.frames(ctx, "/v1/reported", query, yield)
}

type (
	// A Snapshot names a feed, and perhaps a snapshot of it that the caller has loaded.
	Snapshot = answer.Snapshot
	// Snapshots says how new a snapshot of a feed has been loaded.
	Snapshots = answer.Snapshots
)

// Loaded tells the network of a snapshot, unless its AsOf is zero, and asks for the feed's newest.
func (c *Client) Loaded(ctx context.Context, s Snapshot) (*Snapshots, error) {
	return post[Snapshots](ctx, c, "/v1/snapshots", s)
}
