// Package health tells an operator who is down, which partitions are at risk, what each backlog waits for, and what to do.
//
// A Checker polls every node once, and Assess, which is pure, turns the answers into a report. Neither needs a
// majority. However many ask, a store makes one poll at a time and rests between two.
package health

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
)

// reportLasts is how long one report answers everybody.
const reportLasts = time.Second

// A Checker makes one store's reports. It is safe for concurrent use.
type Checker struct {
	Store       string
	State       func() *metadata.State
	Links       func() answer.Links
	CanWrite    func(context.Context) error // fails while the store has no lease, or cannot tell the time
	Monitor     *condition.Monitor
	Transport   http.RoundTripper // to the gateways
	RepairAfter time.Duration

	polling singleflight.Group // guards the rest
	last    apitypes.NetworkHealth
	lastAt  time.Time
}

// Check returns a recent report, which the caller must not change. Some map must be in use.
func (c *Checker) Check(ctx context.Context) apitypes.NetworkHealth {
	report, _, _ := c.polling.Do("", func() (any, error) {
		if time.Since(c.lastAt) > reportLasts {
			c.last = Assess(c.survey(context.WithoutCancel(ctx)))
			c.lastAt = time.Now()
		}
		return c.last, nil
	})
	return report.(apitypes.NetworkHealth)
}

func (c *Checker) survey(ctx context.Context) Findings {
	state := c.State()
	f := Findings{Network: state.Home(), Store: c.Store, Maps: state.MapsInUse(), RepairAfter: c.RepairAfter}
	for _, loss := range state.OpenLosses() {
		f.Lost = append(f.Lost, loss.Partitions...)
	}
	if due := state.MapsDue(); len(due) > 0 {
		f.Waiting = due[0]
	}
	gateways := map[string]string{}
	for _, gateway := range f.inForce().Gateways {
		gateways[gateway.Name] = gateway.Address
	}
	var asking sync.WaitGroup
	asking.Go(func() { f.Reports = c.Monitor.Poll(ctx, f.Maps...) })
	asking.Go(func() { f.GatewayAlarms = alarm.Gather(ctx, c.Transport, gateways) })
	asking.Go(func() { f.Partners = c.Links().Partners })
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, condition.PollTimeout)
		defer cancel()
		f.Refusal = c.CanWrite(ctx)
	})
	asking.Wait()
	return f
}
