package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// storm lives through the storms, step by step, with the merges before the last. It leaves the links cut.
func (d *drill) storm(ctx context.Context) error {
	var total, beforeCut int64
	for _, n := range d.world.Networks {
		total += int64(n.Storm.Observations * d.Storms)
	}
	if err := d.profile(ctx, "storm"); err != nil {
		return err
	}
	d.saving.start(ctx, d.lab)
	start := time.Now()
	stopSampling := (&sampler{lab: d.lab, began: start}).start(ctx)
	defer stopSampling()
	during, end := context.WithCancel(ctx)
	var showing sync.WaitGroup
	defer showing.Wait()
	defer end()
	showing.Go(func() { d.showStorm(during, total) })
	beats := d.schedule()
	for i, b := range beats {
		if b.cut {
			var err error
			if beforeCut, err = d.saved(ctx); err != nil {
				return err
			}
		}
		if err := d.beforeStep(ctx, b); err != nil {
			return err
		}
		// The step's observations are made during this advance, after every token so far.
		step := &d.world.Steps[i]
		step.ShiftMS = d.clock.NowMS() + 1 - step.FromMS
		time.Sleep(time.Millisecond)
		if err := d.advance(ctx, time.Duration(step.ToMS-step.FromMS)*time.Millisecond); err != nil {
			return err
		}
		if err := tell(ctx, d.swarms, part.Live, part.Turn{Advanced: d.clock.Advanced(), Step: *step}, nil); err != nil {
			return err
		}
		if b.merge && i < len(beats)-1 {
			if err := d.mergeBetweenStorms(ctx, i); err != nil {
				return err
			}
		}
	}
	if err := d.revoke(ctx); err != nil {
		return err
	}
	d.report.Storm = Storm{Observations: total, DuringCut: total - beforeCut, IngestSeconds: time.Since(start).Seconds()}
	end()
	d.say("storm: all %s observations saved, %s a second", count(total), count(int64(float64(total)/d.report.Storm.IngestSeconds)))
	if err := d.collect(ctx); err != nil {
		return err
	}
	if d.chaos != nil {
		return d.profile(ctx, "") // the faults go on, so nothing comes to rest
	}
	if err := d.rebalance(ctx); err != nil {
		return err
	}
	packed, err := d.awaitPacking(ctx)
	saving, packing := ending{"saving", map[string]float64{}}, ending{"packing", map[string]float64{}}
	for store, at := range packed {
		saving.at[store], packing.at[store] = d.report.Storm.IngestSeconds, at.Sub(start).Seconds()
	}
	d.report.Storm.Phases = phasesOf(stopSampling(), saving, packing)
	if err := errors.Join(err, d.profile(ctx, "")); err != nil || len(d.Link) == 1 && d.Dir == "" {
		return err
	}
	return d.snapshot(ctx)
}

// mergeBetweenStorms runs a merge that only the last one's check covers.
func (d *drill) mergeBetweenStorms(ctx context.Context, step int) error {
	if _, err := d.awaitPacking(ctx); err != nil {
		return err
	}
	defer d.saving.start(ctx, d.lab)
	m := d.newMerge(d.Link[0], len(d.Link)+step)
	d.report.Earlier = append(d.report.Earlier, m.Merge)
	return m.run(ctx)
}

// revoke revokes the sources that the workload says.
func (d *drill) revoke(ctx context.Context) error {
	return each(d.world.Networks, func(_ int, n fleet.Network) error {
		operator, err := client.New(n.Access)
		if err != nil {
			return err
		}
		defer operator.Close()
		for source := 0; source < n.Storm.Sources && err == nil; source++ {
			if n.Storm.Revoked(source) {
				err = fleet.Persist(ctx, func() error { return operator.Revoke(ctx, n.Storm.SourceName(source)) })
			}
		}
		return err
	})
}

func (d *drill) saved(ctx context.Context) (sum int64, err error) {
	err = tell(ctx, d.swarms, part.Saved, part.Nothing{}, func(n int64) { sum += n })
	return sum, err
}

func (d *drill) showStorm(during context.Context, total int64) {
	for before, since := int64(0), time.Now(); host.Sleep(during, 5*time.Second+time.Duration(len(d.swarms))*10*time.Millisecond); {
		if saved, err := d.saved(during); err == nil { // a swarm that is in trouble fails its step
			d.say("storm: %s of %s observations saved, %s a second", count(saved), count(total), count(int64(float64(saved-before)/time.Since(since).Seconds())))
			before, since = saved, time.Now()
		}
	}
}

func (d *drill) beforeStep(ctx context.Context, b beat) error {
	if b.gap > 0 || b.cut && b.FromMS > 0 && d.chaos == nil {
		if err := d.settle(ctx); err != nil {
			return err
		}
	}
	if b.gap > 0 {
		if err := d.advance(ctx, b.gap); err != nil {
			return err
		}
	}
	if b.restart {
		d.saving.stop(ctx, d.lab)
		defer d.saving.start(ctx, d.lab)
		// Stores restart in turn, as they would for an upgrade.
		for i := range max(d.Stores, d.Gateways) {
			var nodes []lab.Node
			for _, network := range d.Networks {
				for _, role := range []string{lab.Store, lab.Gateway} {
					if all := d.lab.Select(network, role); i < len(all) {
						nodes = append(nodes, all[i])
					}
				}
			}
			if err := d.restart(ctx, nil, nodes...); err != nil {
				return err
			}
		}
	}
	if !b.cut {
		return nil
	}
	d.say("cutting the link")
	if err := d.lab.Fault(ctx, "cut"); err != nil {
		return err
	}
	return d.linkIDsApart(ctx)
}

// restart kills nodes, does something to their disks if asked, and waits until they answer again.
func (d *drill) restart(ctx context.Context, onDisk *machine.Task, nodes ...lab.Node) error {
	d.trouble.Lock()
	defer d.trouble.Unlock()
	if err := d.lab.On(ctx, machine.Task{Verb: machine.Kill}, nodes...); err != nil {
		return err
	}
	if onDisk != nil {
		if err := d.lab.On(ctx, *onDisk, nodes...); err != nil {
			return err
		}
	}
	return within(ctx, func(ctx context.Context) error { return d.lab.Start(ctx, nodes...) })
}

func (d *drill) advance(ctx context.Context, by time.Duration) error {
	d.clock.SetAdvanced(d.clock.Advanced() + by)
	return d.lab.Advance(ctx, by)
}

// collect adds what the swarms have lately been told is saved.
func (d *drill) collect(ctx context.Context) error {
	return tell(ctx, d.swarms, part.Told, part.Nothing{}, d.told.Merge)
}

// settle waits until every store shows the same.
func (d *drill) settle(ctx context.Context) error {
	return within(ctx, func(ctx context.Context) error {
		_, err := d.lab.Agreement(ctx, d.lab.Select("", lab.Store))
		return err
	})
}

// awaitPacking stands in for the 36 hours in which stores would have packed, and judged linked ids, at leisure. It returns when each had.
func (d *drill) awaitPacking(ctx context.Context) (packed map[string]time.Time, _ error) {
	start, stores := time.Now(), d.lab.Select("", lab.Store)
	answered := make([]time.Time, len(stores))
	if err := within(ctx, func(ctx context.Context) error {
		return d.follow(ctx, stores, func(i int, s *storeState) bool {
			answered[i] = time.Now()
			return isPacked(i, s)
		})
	}); err != nil {
		return nil, fmt.Errorf("wait for packing: %w", err)
	}
	packed = map[string]time.Time{}
	for i, store := range stores {
		packed[store.Name] = answered[i]
	}
	d.report.Storm.PackWaitSeconds = time.Since(start).Seconds()
	d.report.Storm.StoreCPUSeconds = d.saving.stop(ctx, d.lab).Seconds()
	return packed, nil
}

func isPacked(_ int, s *storeState) bool {
	return s.Store.Unpacked == 0 && !s.Store.GroupsDue && !s.Store.TidyingDue
}

// A memory is what a later drill needs, besides the nodes' snapshots, to merge again.
type memory struct {
	Format   int
	World    fleet.World
	Advanced time.Duration
	Slack    time.Duration
	Told     check.Tally
	Setting  Setting
	Storm    Storm
}

const memoryFile, memoryFormat = "storm.cbor", 1

func (d *drill) snapshot(ctx context.Context) error {
	d.say("taking a snapshot")
	d.trouble.Lock()
	defer d.trouble.Unlock()
	for _, verb := range []machine.Verb{machine.Pause, machine.Snapshot, machine.Resume} {
		if err := d.lab.On(ctx, machine.Task{Verb: verb}, d.lab.Nodes...); err != nil {
			return err
		}
	}
	return host.WriteFile(host.Dir(d.lab.Dir), memoryFile, wire.MustMarshal(memory{
		memoryFormat, d.world, d.clock.Advanced(), d.slack, d.told, d.report.Setting, d.report.Storm,
	}))
}

func (d *drill) readMemory() (m memory, err error) {
	b, err := host.ReadFile(host.Dir(d.lab.Dir), memoryFile)
	if err == nil {
		err = wire.Unmarshal(b, &m)
	}
	if err == nil && m.Format != memoryFormat {
		err = errors.New("it has another format")
	}
	if err != nil {
		return m, fmt.Errorf("read the storm that an earlier drill left: %w", err)
	}
	return m, nil
}

// rewind puts every node back as it was before link-up.
func (d *drill) rewind(ctx context.Context) error {
	d.say("going back to the snapshot")
	m, err := d.readMemory()
	if err != nil {
		return err
	}
	d.told = m.Told
	if err := d.lab.Fault(ctx, "cut"); err != nil {
		return err
	}
	if err := d.restart(ctx, &machine.Task{Verb: machine.Rollback}, d.lab.Nodes...); err != nil {
		return err
	}
	return d.follow(ctx, d.lab.Select("", lab.Store), isPacked)
}

// recall takes up the storm of an earlier drill, in place of prepare and storm.
func (d *drill) recall(ctx context.Context) error {
	m, err := d.readMemory()
	if err != nil {
		return err
	}
	d.world, d.slack, d.report.Setting, d.report.Storm = m.World, m.Slack, m.Setting, m.Storm
	d.clock.Zero = time.Now().Add(-time.Since(m.World.Epoch))
	d.clock.SetAdvanced(m.Advanced)
	if err := d.rewind(ctx); err != nil {
		return err
	}
	return d.muster(ctx, true)
}
