package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A run is one seed's clients, and the record that they share.
type run struct {
	options
	clock   clock
	apis    []*api // in the order of record.Networks
	streams uint64

	followers []*follower
	doomed    *device // the source that is revoked

	mu     sync.Mutex
	record Record
	recent []*Report                // the last few saved, which readers ask about
	wrote  map[string]time.Duration // by network: when its newest saved write began
	polled map[string]time.Duration // likewise for an answered status
}

// random returns the seed's next stream. Only the goroutine that starts the clients calls it.
func (r *run) random() *rand.Rand {
	r.streams++
	return rand.New(rand.NewPCG(r.seed, r.streams))
}

func (r *run) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *run) trouble(what string) {
	r.locked(func() { r.record.Troubles = append(r.record.Troubles, what) })
}

// observe puts the networks under load and faults, lets them come to rest, and
// returns the record.
func observe(ctx context.Context, o options) (*Record, error) {
	r := &run{options: o, wrote: map[string]time.Duration{}, polled: map[string]time.Duration{}}
	r.record = Record{Tag: "audit" + strconv.FormatInt(time.Now().UnixMilli(), 36), Alone: o.cluster == "" || o.alone, Patience: o.patience}
	var c cluster
	var l *lab
	var err error
	if o.cluster != "" {
		err = readJSON(o.cluster, &c)
	} else if l, err = startLab(ctx, o.binary, filepath.Join(o.dir, "lab"), o.upFlags()...); err == nil {
		defer l.stop()
		c = l.cluster
	}
	if err != nil {
		return nil, err
	}
	r.record.Networks = slices.Sorted(maps.Keys(c.Networks))
	for _, name := range r.record.Networks {
		if n := c.Networks[name]; len(n.URLs) == 0 || len(n.Levels) == 0 {
			return nil, fmt.Errorf("cluster.json gives %s no urls or no levels", name)
		}
		a, err := newAPI(name, c.Networks[name])
		if err != nil {
			return nil, err
		}
		defer a.http.CloseIdleConnections()
		r.apis = append(r.apis, a)
	}
	if len(r.apis) == 0 {
		return nil, errors.New("cluster.json has no networks")
	}
	r.clock.zero = time.Now()
	r.record.Began = r.clock.zero
	if err := r.exercise(ctx, l); err != nil {
		return nil, err
	}
	for _, a := range r.apis {
		r.record.Codes = append(r.record.Codes, a.codes...)
	}
	if l != nil {
		crashes, err := l.crashes()
		if err != nil {
			return nil, err
		}
		r.record.Troubles = append(r.record.Troubles, crashes...)
	}
	return &r.record, ctx.Err()
}

func (o options) upFlags() []string {
	networks := o.networks
	if networks == 0 {
		networks = 3 - int(o.seed%2)
	}
	names := []string{"norvale", "tessaly", "ostia"}[:networks]
	flags := []string{"--empty", "--networks", strings.Join(names, ","), "--stores", fmt.Sprint(o.stores), "--port", fmt.Sprint(o.port)}
	if o.backlog > 0 {
		flags = append(flags, "--link", "thin", "--gateways", "1")
	}
	return flags
}

// exercise runs the clients, and the faults if there is a lab.
func (r *run) exercise(ctx context.Context, l *lab) error {
	devices, err := r.enrolDevices(ctx)
	if err != nil {
		return err
	}
	bulk, err := r.enrolHauliers(ctx)
	if err != nil {
		return err
	}
	var readers, writers sync.WaitGroup
	reading, stopReading := context.WithCancel(ctx)
	defer readers.Wait()
	defer stopReading()
	for _, a := range r.apis {
		for _, store := range a.URLs {
			rng, browsing := r.random(), r.random()
			readers.Go(func() { r.keepReading(reading, rng, a, store) })
			readers.Go(func() { r.keepBrowsing(reading, browsing, a, store) })
			readers.Go(func() { r.keepAskingTime(reading, a, store) })
		}
	}
	if r.doomed, err = r.enrolNamesakes(ctx); err != nil {
		return err
	}
	if err := r.pileUp(ctx, l, bulk); err != nil {
		return err
	}
	writing, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	r.record.Load.Start = r.clock.now()
	for _, d := range devices {
		writers.Go(func() { d.work(ctx, writing) })
	}
	for _, h := range bulk {
		writers.Go(func() { h.work(ctx, writing) })
	}
	for _, a := range r.apis {
		f := &follower{run: r, api: a, rng: r.random(), kept: map[string]string{}}
		r.followers = append(r.followers, f)
		writers.Go(func() { f.work(writing) })
	}
	writers.Go(func() { r.revoke(ctx, r.doomed) })
	if l == nil {
		sleep(ctx, r.length)
	} else {
		r.harm(ctx, l)
	}
	r.record.Load.End = r.clock.now()
	stopWriting()
	writers.Wait()

	// The last backlog must cross with nobody writing, and with three networks
	// two of them must get each other's through the third.
	if l != nil {
		first := r.record.Networks[0]
		for i, a := range r.record.Networks {
			for _, b := range r.record.Networks[i+1:] {
				if len(r.apis) == 3 && a == first && b == r.record.Networks[1] {
					continue
				}
				if err := l.fault("heal", a, b); err != nil {
					return err
				}
			}
		}
	}
	r.readAtRest(ctx)
	return nil
}
