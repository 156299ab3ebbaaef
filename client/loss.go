package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
)

// AcceptLoss lets a network that has lost data answer again, without a restore.
func (c *Client) AcceptLoss(ctx context.Context) error {
	_, err := post[struct{}](ctx, c, "/v1/loss/accept", struct{}{})
	return err
}

// AcceptRollback is AcceptLoss for an operator who knows of a loss that the network may not, as when
// every disk has been put back to a snapshot. If the network has found none, it first declares one.
func (c *Client) AcceptRollback(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, c, &request{method: http.MethodPost, path: "/v1/loss/accept", query: url.Values{"declare": {"true"}}})
	return err
}

// StartAgain reports whether err says that the network has lost data, or found a summary false or unproven, since a cursor of
// the change feed was given. Forget every fact, and follow again with no cursor.
func StartAgain(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.foreign && e.Status == http.StatusGone
}
