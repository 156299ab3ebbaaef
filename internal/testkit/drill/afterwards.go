package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// afterwards takes the measurements that were asked for on the merged networks.
func (d *drill) afterwards(ctx context.Context) error {
	for _, m := range []struct {
		wanted  bool
		what    string
		measure func(context.Context) error
	}{
		{d.Idle > 0, "the idle link", d.idle},
		{d.Restart, "a restart", d.timeRestart},
		{d.Retreaty, "a new treaty", d.timeTreaty},
		{d.Burst > 0, "batched writes", d.timeBurst},
	} {
		if m.wanted {
			d.say("measuring %s", m.what)
			if err := m.measure(ctx); err != nil {
				return fmt.Errorf("measure %s: %w", m.what, err)
			}
			if err := d.settle(ctx); err != nil {
				return fmt.Errorf("after %s: %w", m.what, err)
			}
		}
	}
	if !d.Faults {
		return nil
	}
	d.say("withholding a kind")
	return d.withhold(ctx)
}

func (d *drill) linkBytes(ctx context.Context) (sum int64, err error) {
	meter, _, err := d.lab.Measure(ctx)
	for _, link := range meter.Links {
		sum += link.Bytes[0] + link.Bytes[1]
	}
	return sum, err
}

func (d *drill) idle(ctx context.Context) error {
	host.Sleep(ctx, 3*time.Second) // for the last exchanges to end
	before, err := d.linkBytes(ctx)
	if err != nil {
		return err
	}
	host.Sleep(ctx, d.Idle)
	after, err := d.linkBytes(ctx)
	d.report.IdleKbits = float64(after-before) * 8 / 1000 / d.Idle.Seconds()
	return err
}

// timeRestart runs from a kill until that store answers a status.
func (d *drill) timeRestart(ctx context.Context) error {
	store, start := d.lab.Select("", lab.Store)[:1], time.Now()
	if err := d.restart(ctx, nil, store...); err != nil {
		return err
	}
	err := within(ctx, func(ctx context.Context) error {
		_, err := d.lab.Agreement(ctx, store)
		return err
	})
	if d.report.RestartSeconds = time.Since(start).Seconds(); err == nil {
		err = d.firstLists(ctx, store)
	}
	d.report.RestartListSeconds = time.Since(start).Seconds()
	return err
}

// timeTreaty runs from publishing a treaty that changes every rule's half-life
// until every store answers a status under it. Reads go on meanwhile.
func (d *drill) timeTreaty(ctx context.Context) error {
	stores := d.lab.Select("", lab.Store)
	old, err := d.lab.Agreement(ctx, stores)
	if err != nil {
		return err
	}
	documents, err := d.lab.Amend(func(text []byte) []byte {
		return bytes.Replace(text, []byte("\nhalf_life = \""), []byte("\nhalf_life = \"1m"), 1)
	})
	if err != nil {
		return err
	}
	if err := d.startTraffic(ctx, fleet.Rates{Reads: d.Reads}); err != nil {
		return err
	}
	start := time.Now()
	if err := d.publish(ctx, documents); err != nil {
		return err
	}
	if err := within(ctx, func(ctx context.Context) error {
		_, err := d.lab.Await(ctx, stores, func(_ []lab.Node, all []lab.View) error {
			for _, status := range all {
				if status.PolicyVersion == old.PolicyVersion || status.PolicyVersion != all[0].PolicyVersion {
					return errors.New("the new treaty is not in force everywhere")
				}
			}
			return nil
		})
		return err
	}); err != nil {
		return err
	}
	d.report.TreatySeconds = time.Since(start).Seconds()
	var reads fleet.Latencies
	err = tell(ctx, d.swarms, part.StopTraffic, part.Nothing{}, func(s fleet.Service) { reads.Merge(s.Reads) })
	d.report.TreatyRead = new(latencyOf(reads))
	return err
}

// timeBurst loads the first network alone, with the link cut.
func (d *drill) timeBurst(ctx context.Context) error {
	if err := d.lab.OnLinks(ctx, machine.Task{Verb: machine.Cut}, d.lab.Links...); err != nil {
		return err
	}
	senders := d.swarms[:d.swarms[0].Count]
	share, slowest := max(1, d.Burst/len(senders)), time.Duration(0)
	if err := tell(ctx, senders, part.Burst, share, func(took time.Duration) { slowest = max(slowest, took) }); err != nil {
		return err
	}
	d.report.BurstPerSecond = float64(share*len(senders)) / slowest.Seconds()
	return d.lab.OnLinks(ctx, machine.Task{Verb: machine.Heal}, d.lab.Links...)
}
