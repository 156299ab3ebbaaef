package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/entente/client"
)

// A store that is cut off knows only a time that has surely passed, and the others have saved reports since.
func TestARecordEndsAtATimeThatAMajorityHasAgreed(t *testing.T) {
	t.Parallel()
	then := time.Date(2027, 1, 2, 3, 0, 0, 0, time.UTC)
	now := then.Add(time.Hour)
	store := func(cutOff bool) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			switch {
			case r.URL.Path == "/v1/links":
				fmt.Fprintf(w, `{"now": %q}`, then.Format(time.RFC3339))
			case cutOff:
				http.Error(w, `{"error": "no majority"}`, http.StatusServiceUnavailable)
			default:
				fmt.Fprintf(w, `{"earliest": %q, "latest": %[1]q}`, now.Format(time.RFC3339))
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for name, c := range map[string]struct {
		urls  []string
		stale bool
		want  time.Time // zero for an error
	}{
		"another store has a majority": {[]string{store(true), store(false)}, false, now},
		"none has":                     {[]string{store(true)}, false, time.Time{}},
		"a stale record will do":       {[]string{store(true)}, true, then},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api, err := client.New(client.Config{URLs: c.urls, Token: "token"})
			if err != nil {
				t.Fatal(err)
			}
			defer api.Close()
			_, to, err := (&recordCmd{From: "2027-01-01T00:00:00Z", Stale: c.stale}).period(t.Context(), api)
			if c.want.IsZero() != (err != nil) || err == nil && (to.Before(c.want) || to.Sub(c.want) > time.Minute) {
				t.Errorf("the period ends at %v (%v), want %v", to, err, c.want)
			}
		})
	}
}
