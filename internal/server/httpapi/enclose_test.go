package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/progress"
)

// slowly serves a refusal, after work that moves on once a second for so long.
func slowly(work time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w, r, end := keepWaiting(w, r)
		defer end()
		for range work / time.Second {
			time.Sleep(time.Second)
			progress.Of(r.Context()).Step()
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.Header().Set("Retry-After", "7")
		w.WriteHeader(http.StatusForbidden)
		_, _ = w.Write([]byte(`{"detail":"no"}`))
	}
}

type recording struct{ http.Handler }

func (h recording) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w.Result(), nil
}

func TestOnlyASlowAnswerToACallerThatAsksIsEnclosed(t *testing.T) {
	for _, c := range []struct {
		accept   string
		work     time.Duration
		enclosed bool
	}{{"*/*", 5 * time.Second, false}, {"*/*, application/http", time.Second, false}, {"*/*, application/http", 5 * time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			r.Header.Set("Accept", c.accept)
			slowly(c.work)(w, r)
			isEnclosed := w.Code == http.StatusAccepted && strings.HasPrefix(w.Body.String(), "\r\n\r\nHTTP/1.1 403 Forbidden\r\n")
			isPlain := w.Code == http.StatusForbidden && w.Header().Get("Retry-After") == "7" && w.Body.String() == `{"detail":"no"}`
			if isEnclosed != c.enclosed || isPlain == c.enclosed {
				t.Errorf("%+v is answered with %d %v %q", c, w.Code, w.Header(), w.Body)
			}
		})
	}
}

func TestTheClientReadsAnEnclosedRefusalAsAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api, err := client.New(client.Config{URLs: []string{"https://store"}, Transport: recording{slowly(5 * time.Second)}})
		if err == nil {
			_, err = api.Status(t.Context())
		}
		if e, ok := errors.AsType[*client.Error](err); !ok || !client.Refused(err) || e.Status != http.StatusForbidden || e.Detail != "no" || e.RetryAfter != 7*time.Second {
			t.Errorf("the call ended with %v", err)
		}
	})
}
