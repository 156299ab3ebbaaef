package webhook_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/webhook"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memcluster"
)

// RoundTrip lets an inbox receive with no network.
func (b *inbox) RoundTrip(r *http.Request) (*http.Response, error) {
	_, err := io.Copy(b, r.Body)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func TestAHazardThatEndsWithinAHooksIntervalIsNeverTold(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		first, desk, seq := c.Stores[0], new(inbox), uint64(0)
		say := func(thing, value string) {
			now, err := first.Keeper.Now(c.Context())
			c.Check(err)
			seq++
			c.Check(errors.Join(first.Store.Save(c.Context(), []record.Record{{
				Thing: thing, Attribute: "status", Seq: seq, Value: record.TextValue(value), ObservedAt: record.NoReading,
				Teller: record.Intern("norvale", "crew", "b1", "Roads", treaty.ExampleLevel("norvale", 2)), Stamp: record.Stamp{Era: now.Era, Latest: 4},
			}})...))
			time.Sleep(20 * time.Second)
		}
		hooks := webhook.New(first.Store, first.API.Reader, desk)
		_, err := hooks.Set(c.Context(), apitypes.Webhook{Name: "desk", URL: "https://desk.example/hook", Secret: client.NewSecret(), On: "hazard", EverySeconds: 120})
		c.Check(err)
		ctx, cancel := context.WithCancel(c.Context())
		var running sync.WaitGroup
		running.Go(func() { hooks.Run(ctx) })
		say("bridge/1", "closed")
		say("bridge/2", "closed")
		say("bridge/2", "open")
		time.Sleep(5 * time.Minute)
		cancel()
		running.Wait()
		if !strings.Contains(desk.String(), "bridge/1") {
			c.Fatal("the first hazard was not told")
		}
		knownissue.Shows(c, "short-hazard-is-in-no-message", !strings.Contains(desk.String(), "bridge/2"), "no message names a closure of 20 s")
	})
}
