package store_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"example.org/entente/client"
)

// A halver is a proxy that passes half of each answer, and ends it as if it were whole.
type halver struct{ http.RoundTripper }

func (h halver) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := h.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	resp.Body = io.NopCloser(bytes.NewReader(body[:len(body)/2]))
	return resp, err
}

func TestHalfASpreadsheetIsAnError(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.populate(100)
		var whole bytes.Buffer
		if _, err := n.api().Export(w.Context(), &whole, "csv"); err != nil || bytes.Count(whole.Bytes(), []byte("\n")) != 101 {
			w.Errorf("the export is %.100q, %v", whole.Bytes(), err)
		}
		proxied, err := client.New(client.Config{URLs: n.operator.URLs(), Token: n.operator.OperatorToken(), Transport: halver{n.clients}})
		w.must(err)
		if _, err := proxied.Export(w.Context(), io.Discard, "csv"); err == nil {
			w.Error("half of it passed for the whole")
		}
	})
}
