package client

import (
	"context"
	"net/url"
	"strconv"

	"example.org/entente/internal/format/answer"
)

// Reported yields the calling source's highest-numbered report on each fact, under
// one boot, in partitions first to last. The records have no note, location or lineage.
// One with an Extra is no report, but a notice that the bulletin before it has been
// overtaken; see docs/reference/api.md.
func (c *Client) Reported(ctx context.Context, boot string, first, last int, yield func([]Record) error) error {
	return c.frames(ctx, "/v1/reported", recallQuery(boot, first, last), yield)
}

func recallQuery(boot string, first, last int) url.Values {
	return url.Values{"boot": {boot}, "first": {strconv.Itoa(first)}, "last": {strconv.Itoa(last)}}
}

// Listed yields what an imported feed says in partitions first to last, whoever loaded it. The issuer may be "self".
func (c *Client) Listed(ctx context.Context, boot, issuer string, first, last int, yield func(*FeedPage) error) error {
	query := recallQuery(boot, first, last)
	query.Set("issuer", issuer)
	return c.export(ctx, "/v1/reported/feed", query, eachLine(yield))
}

type (
	// A FeedPage is what a feed says in one partition.
	FeedPage = answer.FeedPage
	// A Snapshot names a feed.
	Snapshot = answer.Snapshot
	// Snapshots says how new a snapshot of a feed has been loaded.
	Snapshots = answer.Snapshots
	// A Load is a list of an outside feed that is being imported.
	Load = answer.Load
	// LoadNoted answers a Load.
	LoadNoted = answer.LoadNoted
)

// Loaded asks for the newest snapshot of a feed that was loaded before reports cited their lists.
func (c *Client) Loaded(ctx context.Context, s Snapshot) (*Snapshots, error) {
	return post[Snapshots](ctx, c, "/v1/snapshots", s)
}

// Loading tells the network of a list, so that one which a partner loads meanwhile, unseen, does not undo it.
func (c *Client) Loading(ctx context.Context, l Load) (*LoadNoted, error) {
	return post[LoadNoted](ctx, c, "/v1/loads", l)
}
