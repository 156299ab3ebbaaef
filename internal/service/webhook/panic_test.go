package webhook_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/webhook"
	"example.org/entente/internal/testkit/memcluster"
)

// A faultyDesk panics at its first message.
type faultyDesk struct{ calls atomic.Int64 }

func (d *faultyDesk) RoundTrip(*http.Request) (*http.Response, error) {
	if d.calls.Add(1) == 1 {
		panic("a bad index")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestASenderThatPanicsTriesAgain(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		first, desk := c.Stores[0], new(faultyDesk)
		now, err := first.Keeper.Now(c.Context())
		c.Check(err)
		for _, value := range []string{"open", "closed"} {
			c.Check(errors.Join(first.Store.Save(c.Context(), []record.Record{{
				Thing: "bridge/1", Attribute: "status", Seq: 1, Value: record.TextValue(value), ObservedAt: record.NoReading,
				Teller: record.Intern("norvale", value, "b1", value, treaty.ExampleLevel("norvale", 2)), Stamp: record.Stamp{Era: now.Era, Latest: 4},
			}})...))
		}
		hooks := webhook.New(first.Store, first.API.Reader, desk)
		_, err = hooks.Set(c.Context(), apitypes.Webhook{Name: "desk", URL: "https://desk.example/hook", Secret: client.NewSecret()})
		c.Check(err)
		ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
		defer cancel()
		if hooks.Run(ctx); desk.calls.Load() != 2 || hooks.Senders()["desk"].Sent != 1 {
			c.Errorf("after %d tries, the sender says %+v", desk.calls.Load(), hooks.Senders())
		}
	})
}
