package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// A device is one source, with the production outbox and failover. One goroutine uses it at a time.
type device struct {
	*client.Device
	network *network
	claims  trust.Claims
	client  *client.Client
	outbox  *outbox
	clock   *clock
	steady  bool
	boot    string
	boots   atomic.Int64
	random  *rand.Rand
}

// An outbox tells of entries as they are numbered, before a flush can send or remove them.
type outbox struct {
	client.MemoryOutbox
	entered func([]client.Entry) // if set
}

func (o *outbox) Update(change func(*client.State) []client.Entry) error {
	return o.MemoryOutbox.Update(func(s *client.State) []client.Entry {
		entries := change(s)
		if len(entries) > 0 && o.entered != nil {
			o.entered(entries)
		}
		return entries
	})
}

// enrol adds a device. Its clock may be decades out, and as fast or slow as a steady one can be.
func (n *network) enrol(steady bool) *device { return n.enrolAt("", steady) }

// enrolAt is enrol with a level, unless that is empty.
func (n *network) enrolAt(level string, steady bool) *device {
	return n.enrolAs(fmt.Sprint("crew-", len(n.devices)), "0", level, steady)
}

// enrolAnew gives a device's name to another, at another level, as can happen after a loss.
func (d *device) enrolAnew(level string) *device {
	return d.network.enrolAs(d.claims.Name, "anew", level, d.steady)
}

func (n *network) enrolAs(name, boot, level string, steady bool) *device {
	w, year := n.w, 365*24*time.Hour
	d := &device{network: n, steady: steady, boot: boot, random: w.fork(), claims: trust.Claims{
		Role: trust.RoleSource, Name: name,
		Authority: n.name + " authority", Level: cmp.Or(level, oneOf(w.random, treaty.ExampleLevels(n.name)...)),
	}}
	d.clock = w.newClock(oneOf[int64](w.random, 0, timeline.DevicePPM-1, 1-timeline.DevicePPM),
		oneOf(w.random, between(w.random, -40*time.Minute, 40*time.Minute), -30*year, 5*year))
	d.client, d.outbox = n.client(d.claims, n.allStores()...), new(outbox)
	var err error
	d.Device, err = client.NewDevice(d.client, client.DeviceConfig{Clock: d.clock.Wall, Steady: steady, Boot: d.boot, Outbox: d.outbox})
	w.must(err)
	n.devices = append(n.devices, d)
	return d
}

// observe numbers reports, and puts them in the outbox, and in the history.
func (d *device) observe(observations ...client.Observation) {
	h, began := d.network.w.history, d.network.w.now()
	d.outbox.entered = func(entries []client.Entry) {
		for i, e := range entries {
			observations[i] = e.Observation
			h.made(d, e.Observation, began)
		}
	}
	defer func() { d.outbox.entered = nil }()
	if err := d.Observe(observations...); err != nil {
		h.broke("story", "observe: %v", err)
	}
}

// invent makes some reports, of every kind that a device can make alone.
func (d *device) invent(count int) { d.inventOn(d.network.w.things[d.network.w.still:], count) }

func (d *device) inventOn(things []string, count int) {
	r, w := d.random, d.network.w
	observations := make([]client.Observation, count)
	for i := range observations {
		o := client.Observation{Thing: oneOf(r, things...), Attribute: "status", Value: client.Text(oneOf(r, "open", "open", "closed", "restricted"))}
		switch r.IntN(20) {
		case 0, 1, 2, 3:
			o.Attribute, o.Value = "water_depth_cm", client.Number(r.Int64N(600), -1)
		case 4:
			o.HomeOnly = true
		case 5:
			o.Withdrawn, o.Value = true, client.Value{}
		case 6:
			o.Bulletin = fmt.Sprint("urn:bulletin:", r.IntN(3))
		case 7:
			o.Repeats = &client.Reference{Network: w.networks[0].name, Source: "crew-0", Boot: "0", Seq: 1}
		case 8:
			o.Note, o.Confidence = " ünïcode\r\n\u202e ", 1+r.IntN(100)
		}
		observations[i] = o
	}
	d.observe(observations...)
}

// flush sends the outbox.
func (d *device) flush() error {
	w, start := d.network.w, time.Now()
	err := d.Flush(w.ctx, func(e *client.Entry, result client.Result) {
		start = time.Now()
		w.history.answered(key{d.network.name, d.claims.Name, e.Boot, e.Seq}, result)
		d.network.saved.Raise()
	})
	if err != nil {
		d.network.refused(start, "a write", err)
	}
	return err
}

// report saves so many new reports, at once.
func (d *device) report(count int) {
	d.invent(count)
	d.network.w.must(d.network.w.await(time.Minute, d.flush))
}

// live reports until ctx ends, through whatever befalls a device.
func (d *device) live(ctx context.Context) {
	r, w := d.random, d.network.w
	for ctx.Err() == nil && w.sleep(between(r, 0, 1500*time.Millisecond)) {
		switch r.IntN(40) {
		case 0:
			d.boot = fmt.Sprint(d.boots.Add(1))
			d.clock.step(between(r, -time.Hour, time.Hour))
			_ = d.Reboot(d.boot) // an outbox in memory cannot fail
		case 1:
			d.clock.freeze()
			w.sleep(between(r, 0, 3*time.Second))
			d.clock.thaw()
		case 2, 3:
			if !d.steady {
				d.clock.step(between(r, -40*time.Minute, 40*time.Minute))
			}
		case 4:
			d.invent(100) // enough to be packed in columns
		case 11:
			d.observeLarge()
		case 5, 6, 7, 8, 9, 10:
			d.invent(1) // out of coverage
		default:
			d.invent(1 + r.IntN(3))
			_ = d.flush() // what fails stays in the outbox
		}
	}
}

// load runs devices and readers in every network, until the function that it returns is called.
func (w *world) load() (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var clients sync.WaitGroup
	run := func(f func(context.Context)) {
		clients.Add(1)
		w.work.Go(func() {
			defer clients.Done()
			f(ctx)
		})
	}
	for _, n := range w.networks {
		for len(n.devices) < 3 {
			n.enrol(len(n.devices) > 0)
		}
		for _, d := range n.devices {
			run(d.live)
		}
		for range 2 {
			r := w.fork()
			run(func(ctx context.Context) { n.browse(ctx, r) })
		}
		r := w.fork()
		run(func(ctx context.Context) {
			for ctx.Err() == nil && w.sleep(between(r, 0, time.Second)) {
				n.readTime(oneOf(r, n.allStores()...))
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// browse reads until ctx ends. Most reads go to one store, whatever state it is
// in, which may refuse but must not lie. The rest may fail over, and so must be answered.
func (n *network) browse(ctx context.Context, r *rand.Rand) {
	w := n.w
	for ctx.Err() == nil && w.sleep(between(r, 0, 600*time.Millisecond)) {
		stores, thing, start := n.allStores(), oneOf(r, w.things...), time.Now()
		read := oneOf(r, n.readHistory, n.readHistory, n.readFact, n.readFact, n.readFact, n.readCounts)
		if r.IntN(4) > 0 {
			short, cancel := context.WithTimeout(ctx, 2*time.Second)
			_ = read(short, thing, oneOf(r, stores...))
			cancel()
		} else if err := read(w.ctx, thing, stores...); err != nil {
			n.refused(start, "a read", err)
		}
	}
}

// pounce reads from a store over and over while it comes back, when it is likeliest to be behind.
func (m *machine) pounce() {
	w := m.w
	w.work.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
		defer cancel()
		for pause := time.Millisecond; m.running() == nil && ctx.Err() == nil; pause *= 2 {
			w.sleep(pause)
		}
		_ = m.network.readCounts(ctx, "", m) // it may refuse
		_ = m.network.readHistory(ctx, w.history.lastThing(m.network), m)
	})
}

// stamps returns the stamped records that a store holds of the world's things.
func (n *network) stamps(m *machine) (all []record.Record, err error) {
	seen := map[record.Partition]bool{}
	for _, thing := range n.w.things {
		if p := record.PartitionOf(thing); !seen[p] && err == nil {
			seen[p] = true
			err = n.reader(m).Records(n.w.ctx, int(p), func(records []record.Record) error {
				all = append(all, records...)
				return nil
			})
		}
	}
	return all, err
}
