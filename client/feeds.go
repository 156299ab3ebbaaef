package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

type (
	// A Poll is a watcher's word on one try of a feed.
	Poll = apitypes.Poll
	// Feeds says how the watched feeds are doing.
	Feeds = apitypes.Feeds
)

// Polled tells the network how a poll went. It raises an alarm if polls stop working, or stop.
func (c *Client) Polled(ctx context.Context, p Poll) error {
	_, err := post[apitypes.FeedName](ctx, c, "/v1/feeds", p)
	return err
}

// Feeds lists the watched feeds.
func (c *Client) Feeds(ctx context.Context) (*Feeds, error) {
	return get[Feeds](ctx, c, "/v1/feeds", nil)
}

// ForgetFeed has the network expect no more of a feed.
func (c *Client) ForgetFeed(ctx context.Context, feed string) error {
	_, err := post[apitypes.FeedName](ctx, c, "/v1/feeds/forget", apitypes.FeedName{Feed: feed})
	return err
}
