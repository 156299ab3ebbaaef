package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/entente/internal/format/intake"
)

func TestAReportThatWaitedForItsTokenIsOlderThanIt(t *testing.T) {
	const wait = 1200 * time.Millisecond
	ages := make(chan float64, 1)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/time" {
			time.Sleep(wait)
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, `{"token":"late"}`)
			return
		}
		var o intake.Observation
		body, _ := io.ReadAll(r.Body)
		batch, err := intake.ReadCompact(body)
		if err != nil || batch.Next(&o) != nil {
			t.Errorf("the batch is unreadable: %v", err)
			return
		}
		ages <- o.Age
		w.Header().Set("Content-Type", intake.CompactType)
		_, _ = w.Write((&intake.Receipt{Results: make([]intake.Result, 1)}).AppendCompact(nil, batch.Version))
	}))
	defer store.Close()
	c := reportCmd{observationArgs: observationArgs{Thing: "bridge/1", Attribute: "status", Value: new("open")}}
	c.URL, c.Token = []string{store.URL}, "crew"
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if age := <-ages; age < wait.Seconds() {
		t.Errorf("it waited %v, and has an age of %v s", wait, age)
	}
}
