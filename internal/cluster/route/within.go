package route

import (
	"context"
	"io"
	"net/http"
)

// RoundTripWithin sends r, and breaks off the call or its answer when life ends.
func RoundTripWithin(life context.Context, transport http.RoundTripper, r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	stop := context.AfterFunc(life, func() { cancel(context.Cause(life)) })
	done := func() {
		stop()
		cancel(nil)
	}
	resp, err := transport.RoundTrip(r.WithContext(ctx))
	if err != nil {
		done()
		return nil, err
	}
	resp.Body = body{resp.Body, done}
	return resp, nil
}

type body struct {
	io.ReadCloser
	done func()
}

func (b body) Close() error {
	defer b.done()
	return b.ReadCloser.Close()
}
