package httpapi

import (
	"net/http"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/socket"
	"example.org/entente/internal/service/ordering"
)

// withOrigin notes when a request that may replace some state was made. The kernel goes on
// taking requests while a store is paused, and knows how long it has held each.
func withOrigin(r *http.Request) (_ *http.Request, err error) {
	if r.Method != http.MethodPost || r.URL.Path == "/v1/observations" {
		return r, nil
	}
	o := ordering.Origin{Read: time.Now()}
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		o.Unread = socket.Quiet(c.conn)
	}
	if made := r.Header.Get(answer.MadeHeader); made != "" {
		if o.Made, err = time.Parse(time.RFC3339, made); err != nil {
			return nil, problem(http.StatusBadRequest, "%s: must be the time that /v1/time gave as latest", answer.MadeHeader)
		}
	}
	return r.WithContext(ordering.WithOrigin(r.Context(), o)), nil
}
