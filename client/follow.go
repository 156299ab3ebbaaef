package client

import (
	"context"
	"time"

	"example.org/entente/internal/platform/host"
)

// followEvery is how often Follow asks when nothing is waiting.
const followEvery = time.Second

// Follow yields each stretch of the change feed after a cursor, or from the start
// for "", until ctx ends or yield fails. It outlasts dead stores and outages.
//
// Whenever More is false, a caller that has kept the last Summary of each fact
// holds what a fresh query would give. A fact that comes with no inputs is gone: only
// a partner's summary or a link had it, or it has left the area. To resume later, save Cursor with the facts.
// If the network has lost data since, the error satisfies StartAgain.
func (c *Client) Follow(ctx context.Context, cursor string, yield func(*Changes) error, options ...ReadOption) error {
	for failures, wait := 0, time.Duration(0); host.Sleep(ctx, wait); {
		changes, err := get[Changes](ctx, c, "/v1/changes", query(options, Cursor(cursor)))
		if Refused(err) {
			return err
		} else if err != nil {
			failures, wait = failures+1, Backoff(failures, err)
			continue
		}
		if err := yield(changes); err != nil {
			return err
		}
		if cursor, failures, wait = changes.Cursor, 0, followEvery; changes.More {
			wait = 0
		}
	}
	return ctx.Err()
}
