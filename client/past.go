package client

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
)

// The answers about merges.
type (
	// Merges is a page of a network's merges, newest first.
	Merges = answer.Merges
	// MergeChanges is a page of the facts that one merge changed.
	MergeChanges = answer.MergeChanges
)

// KnownAt has a fact, a thing, an export or evidence read from what the network held at a time, on its own timeline.
func KnownAt(t time.Time) ReadOption { return Param("known_at", t.UTC().Format(time.RFC3339Nano)) }

// Merges lists the times that the network has caught up with a partner.
func (c *Client) Merges(ctx context.Context, options ...ReadOption) (*Merges, error) {
	return get[Merges](ctx, c, "/v1/merges", query(options))
}

// ChangesBetween is MergeChanges for all that came between two times, on the network's own timeline. A zero end is the present.
// Param("network", name) narrows it to what came of one network.
func (c *Client) ChangesBetween(ctx context.Context, from, to time.Time, progress func(share float64), options ...ReadOption) (*MergeChanges, error) {
	if options = append(slices.Clip(options), Param("from", from.UTC().Format(time.RFC3339Nano))); !to.IsZero() {
		options = append(options, Param("to", to.UTC().Format(time.RFC3339Nano)))
	}
	return c.compared(ctx, progress, query(options))
}

// MergeChanges lists the facts that a merge changed, with closures that became all-clears first. It waits
// until the stores have found them all, and meanwhile tells progress, if that is not nil, what share they have compared.
func (c *Client) MergeChanges(ctx context.Context, id string, progress func(share float64), options ...ReadOption) (*MergeChanges, error) {
	return c.compared(ctx, progress, query(options, Param("id", id)))
}

func (c *Client) compared(ctx context.Context, progress func(share float64), params url.Values) (*MergeChanges, error) {
	for {
		page, err := get[MergeChanges](ctx, c, "/v1/merges/changes", params)
		failure, is := errors.AsType[*Error](err)
		if !is || failure.Progress == nil || ctx.Err() != nil {
			return page, err
		}
		if progress != nil {
			progress(*failure.Progress)
		}
	}
}
