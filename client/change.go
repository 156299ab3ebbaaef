package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// change is post for a call that replaces some state.
func change[Out any](ctx context.Context, c *Client, path string, in any) (*Out, error) {
	body, err := json.Marshal(in)
	if err != nil {
		return nil, err
	}
	return callDated[Out](ctx, c, &request{method: http.MethodPost, path: path, contentType: "application/json", body: body})
}

// callDated gives every try of a call one date, so that none undoes a later change, wherever it is held up.
func callDated[Out any](ctx context.Context, c *Client, r *request) (*Out, error) {
	now, err := c.Time(ctx)
	if err != nil {
		return nil, err
	}
	r.made = now.Latest.Format(time.RFC3339Nano)
	return callJSON[Out](ctx, c, r)
}
