package console_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAMemberThatIsRelayedAndUpToDateIsNotStale(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	l.Settle()
	b, front := behindProxy(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	front.with(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/links" {
			return false
		}
		answer := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		front.store.ServeHTTP(answer, r)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(answer.Code)
		_, _ = w.Write(bytes.ReplaceAll(answer.Body.Bytes(), []byte(`"link":"up"`), []byte(`"link":"down","relayed":true`))) // the page asks again
		return true
	})
	b.see(`[data-partner="tessaly"]:not(.hatched)`, "Relayed by another member")
}
