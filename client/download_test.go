package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
)

// A beginning is a store that sends only so much, and then hangs up politely or falls silent.
type beginning struct {
	text   string
	silent bool
}

func (b beginning) RoundTrip(r *http.Request) (*http.Response, error) {
	rest, end := io.Pipe()
	if context.AfterFunc(r.Context(), func() { end.CloseWithError(r.Context().Err()) }); !b.silent {
		end.CloseWithError(io.EOF)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{answer.StreamHeader: {"1"}}, Body: io.NopCloser(io.MultiReader(strings.NewReader(b.text), rest))}, nil
}

func (b beginning) client(t *testing.T) *Client {
	c, err := New(Config{URLs: []string{"http://a"}, Transport: b})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAFileThatAProxyEndsEarlyIsAnError(t *testing.T) {
	ctx, archives, documents := t.Context(), beginning{text: archive.FirstLine}.client(t), beginning{text: `{"features":[{}`}.client(t)
	_, export := documents.Export(ctx, io.Discard, "geojson")
	for name, err := range map[string]error{
		"backup": archives.Backup(ctx, io.Discard), "carried file": archives.CarryOut(ctx, io.Discard, "tessaly", false),
		"bundle": documents.Evidence(ctx, io.Discard, "bridge/1"), "lineage": documents.Prov(ctx, io.Discard, "bridge/1"), "export": export,
	} {
		if err == nil {
			t.Errorf("half a %s passed for a whole one", name)
		}
	}
}

func TestAnAddressThatAnswersOKToAnyCallGivesNoFile(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"status":"ok"}`)
	}))
	defer server.Close()
	c, err := New(Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	var file strings.Builder
	_, export := c.Export(t.Context(), &file, "csv")
	bundle := c.Evidence(t.Context(), &file, "bridge/1")
	history := c.Observations(t.Context(), func(*Saved) error { return nil })
	if export == nil || bundle == nil || history == nil || file.Len() > 0 {
		t.Errorf("it wrote %q, with the errors %v, %v and %v", &file, export, bundle, history)
	}
}

func TestADownloadFromAStoreThatFallsSilentEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		_, err := beginning{"thing,value\n", true}.client(t).Export(t.Context(), io.Discard, "csv")
		if !errors.Is(err, errSilent) || time.Since(start) != time.Minute {
			t.Errorf("after %s: %v", time.Since(start), err)
		}
	})
}
