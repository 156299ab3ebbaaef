package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

// A refusal is final: a device would take its report out of the outbox.
func TestARequestThatIsCutShortIsNotRefused(t *testing.T) {
	mux := http.NewServeMux()
	Method[int, int]("double").Handle(mux, func(_ context.Context, n int) (int, error) { return 2 * n, nil })
	for want, body := range map[error]io.Reader{ErrUnavailable: iotest.ErrReader(io.ErrUnexpectedEOF), ErrRefused: strings.NewReader("\xff\xff")} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodPost, Version+"double", body))
		answer := w.Result()
		if err := errors.Join(ReadError(answer), answer.Body.Close()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
