// Package drill runs the main job from nothing, on real processes: it founds
// networks, cuts the link, lives through a storm, heals the link, times the
// merge and checks the promises. This package is the conductor.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/chaos"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

type drill struct {
	Options
	*cast
	lab      *lab.Lab
	world    fleet.World
	clock    fleet.Clock
	slack    time.Duration // how far a swarm's idea of true time may be off
	told     check.Tally   // what clients were told is saved
	chaos    *chaos.Run    // with Faults
	report   *Report
	began    time.Time
	progress io.Writer
	trouble  sync.Mutex // held while a node is out on purpose, or while none may be

	saving   cpuWatch     // runs while storms are saved and packed
	followed atomic.Int64 // how many stores are being asked for their figures
	trace    *trace       // with Profile
}

// Run conducts a drill. A broken promise is in the report; an error means that
// the drill could not go on, and the report then has what came before.
// The nodes' files outlast a drill that fails, unless it was interrupted.
func Run(ctx context.Context, o Options, progress io.Writer) (*Report, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	d := &drill{Options: o, progress: progress, began: time.Now(), told: check.Tally{}, report: newReport(&o)}
	dir := o.Dir
	if dir == "" {
		var err error
		if dir, err = os.MkdirTemp("", "entente-drill-"); err != nil {
			return nil, err
		}
	}
	running, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	err := d.run(running, abort, dir)
	if err != nil {
		err = cmp.Or(context.Cause(running), err)
		d.report.Problems = append(d.report.Problems, "the drill stopped: "+err.Error())
	}
	d.report.finish()
	if !d.report.OK && d.lab != nil && ctx.Err() == nil {
		d.report.Kept = dir // the failure may not come again
	} else if o.Dir == "" {
		_ = os.RemoveAll(dir) // a leftover is in the temporary directory
	}
	return d.report, err
}

func (d *drill) run(ctx context.Context, abort func(error), dir string) (err error) {
	if len(d.Hosts) > 0 {
		d.say("waiting for %d machines", len(d.Hosts)-1)
	}
	if d.cast, err = gather(ctx, &d.Options, dir); d.cast != nil {
		defer d.dismiss()
	}
	if err != nil {
		return err
	}
	first, _ := linksim.Named(d.Link[0]) // complete has checked it
	if d.History == 0 {
		first = linksim.Profile{} // nothing crosses until the merge has rewired the links
	}
	if d.lab, err = lab.Open(ctx, lab.Config{Layout: d.layout(), Dir: dir, Port: int(d.Port), Link: first, Sites: d.sites}); err != nil {
		return err
	}
	defer d.lab.Close()
	if d.lab.Resumed != d.Again {
		return errors.New("--again needs the --dir of an earlier drill, and any other drill needs a new one")
	} else if d.KillZone && d.lab.Nodes[0].Zone == "" {
		return errors.New("--kill-zone needs networks that were founded with --zones")
	}
	if d.Profile {
		if d.trace, err = newTrace(d.lab.Dir); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, d.endProfiles(ctx, err != nil)) }()
	}
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	watchers.Go(func() { d.watch(watching, abort) })

	if d.Again {
		err = d.recall(ctx)
	} else {
		err = d.prepare(ctx)
	}
	if err != nil {
		return err
	}
	if d.Faults {
		if d.chaos, err = chaos.Start(ctx, chaos.Config{Lab: d.lab, World: &d.world, Zero: d.clock.Zero, Seed: d.Seed, Say: d.say, Abort: abort}); err != nil {
			return err
		}
		defer d.chaos.Abandon()
	}
	if d.PauseEvery > 0 {
		watchers.Go(func() { d.pauseNodes(watching) })
	}
	if !d.Again {
		if err := d.storm(ctx); err != nil {
			return err
		}
	}
	return d.merges(ctx)
}

// prepare starts the networks, each with clocks that are wrong in their own way.
func (d *drill) prepare(ctx context.Context) error {
	d.say("starting %d networks of %d stores and %d gateways", len(d.Networks), d.Stores, d.Gateways)
	r := rand.New(rand.NewPCG(d.Seed, 1))
	for i, network := range d.Networks {
		skew := machine.Task{Verb: machine.Skew, Duration: time.Duration(i%2) * 40 * time.Minute}
		for _, n := range d.lab.Select(network, "") {
			drift := machine.Task{Verb: machine.Drift, Number: r.Int64N(101) - 50}
			if err := errors.Join(d.lab.On(ctx, skew, n), d.lab.On(ctx, drift, n)); err != nil {
				return err
			}
		}
	}
	if err := within(ctx, d.lab.Connect); err != nil {
		return err
	}
	d.clock.Zero = time.Now()
	d.world.Epoch = d.clock.Zero.Round(0)
	for i, name := range d.Networks {
		d.world.Networks = append(d.world.Networks, fleet.Network{Name: name, Access: d.lab.Networks[name].Access(), Storm: d.workload(i)})
	}
	for _, b := range d.schedule() {
		d.world.Steps = append(d.world.Steps, b.Step)
	}
	d.say("enrolling %s field nodes in %d swarms", count(int64(d.fieldNodes())), len(d.swarms))
	if err := d.muster(ctx, false); err != nil {
		return err
	}
	if err := d.restrict(ctx); err != nil {
		return err
	}
	return d.linkIDs(ctx)
}

// watch ends the drill if a node exits by itself, and brings back the nodes of a
// machine that has restarted.
func (d *drill) watch(ctx context.Context, abort func(error)) {
	for host.Sleep(ctx, time.Second+time.Duration(len(d.sites))*20*time.Millisecond) {
		brief, cancel := context.WithTimeout(ctx, 5*time.Second)
		meter, blank, _ := d.lab.Measure(brief) // a machine that is away is asked again
		cancel()
		for name, node := range meter.Nodes {
			if node.State == machine.Crashed {
				abort(fmt.Errorf("%s exited by itself: %s", name, node.LastWords))
			}
		}
		_ = each(blank, func(_ int, site int) error { // failures are shown, and tried again
			d.say("%s has restarted; bringing its nodes back", d.sites[site].Hostname)
			if err := within(ctx, func(ctx context.Context) error { return d.lab.Restore(ctx, site) }); err != nil {
				d.say("%v", err)
			}
			return nil
		})
	}
}

// pauseNodes pauses one node at a time, for a second.
func (d *drill) pauseNodes(ctx context.Context) {
	for r := rand.New(rand.NewPCG(d.Seed, 2)); host.Sleep(ctx, d.PauseEvery); {
		if !d.trouble.TryLock() {
			continue
		}
		node := d.lab.Nodes[r.IntN(len(d.lab.Nodes))]
		if d.lab.On(ctx, machine.Task{Verb: machine.Pause}, node) == nil {
			host.Sleep(ctx, time.Second)
			_ = d.lab.On(ctx, machine.Task{Verb: machine.Resume}, node) // fails only if its machine or the drill is gone
		}
		d.trouble.Unlock()
	}
}

func (d *drill) say(format string, args ...any) {
	fmt.Fprintf(d.progress, "%6.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

// promised is how long a healthy link may take to carry everything.
const promised = 10 * time.Minute

// within gives a wait as long as the promise does.
func within(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	return wait(ctx)
}

// each runs do for all items at once, and returns the first error.
func each[T any](items []T, do func(int, T) error) error {
	var all errgroup.Group
	for i, item := range items {
		all.Go(func() error { return do(i, item) })
	}
	return all.Wait()
}
