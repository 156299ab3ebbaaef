package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// readLimit is long enough that a read of a paused store is answered when it wakes.
const readLimit = 15 * time.Second

func (r *run) anyRecent(rng *rand.Rand) *Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.recent) == 0 {
		return nil
	}
	return pick(rng, r.recent)
}

// ask makes a read, and notes when.
func (r *run) ask(ctx context.Context, a *api, limit time.Duration, read Read) (*Read, error) {
	read.Network = a.name
	read.Start = r.clock.now()
	if err := a.read(ctx, limit, &read, r.record.Tag, r.record.Alone); err != nil {
		return nil, fmt.Errorf("read %s at %s: %w", read.Kind, read.Store, err)
	}
	read.End = r.clock.now()
	return &read, nil
}

// note makes a read, and records it if it was answered.
func (r *run) note(ctx context.Context, a *api, limit time.Duration, read Read) {
	got, err := r.ask(ctx, a, limit, read)
	if err != nil {
		return
	}
	r.locked(func() {
		r.record.Reads = append(r.record.Reads, got)
		if got.Kind == status {
			r.polled[a.name] = max(r.polled[a.name], got.Start.Real)
		}
	})
}

// readAbout reads the history or the fact that a report belongs to.
func (r *run) readAbout(ctx context.Context, rng *rand.Rand, a *api, store string, limit time.Duration, report *Report) {
	read := Read{Kind: history, Store: store, Thing: report.Thing}
	if rng.IntN(2) == 0 {
		read.Kind, read.Attribute = fact, report.Attribute
	}
	r.note(ctx, a, limit, read)
}

// keepReading stays with one store whatever happens to it, so that it gets the
// first answers after every restart.
func (r *run) keepReading(ctx context.Context, rng *rand.Rand, a *api, store string) {
	for sleep(ctx, time.Duration(rng.IntN(150))*time.Millisecond) {
		report := r.anyRecent(rng)
		switch dice := rng.IntN(4); {
		case dice == 0 || report == nil:
			r.note(ctx, a, readLimit, Read{Kind: status, Store: store})
			continue
		case dice == 1:
			r.locked(func() { report = pick(rng, r.record.Reports) })
		}
		r.readAbout(ctx, rng, a, store, readLimit, report)
	}
}

// keepBrowsing reads bulk things at one store, and makes reads that allow a stale answer.
func (r *run) keepBrowsing(ctx context.Context, rng *rand.Rand, a *api, store string) {
	for sleep(ctx, time.Duration(rng.IntN(1000))*time.Millisecond) {
		read := Read{Kind: pick(rng, []string{fact, fact, history}), Store: store, MayBeStale: rng.IntN(2) == 0}
		read.Thing, read.Attribute = bulkThing(r.record.Tag, rng.IntN(sampled)), "status"
		if report := r.anyRecent(rng); report != nil && rng.IntN(2) == 0 {
			read.Thing, read.Attribute = report.Thing, report.Attribute
		}
		r.note(ctx, a, readLimit, read)
	}
}

// keepAskingTime ties a network's timeline to true time. It does not wait for a
// call, since one that a power cut swallows would leave the next eras unread.
func (r *run) keepAskingTime(ctx context.Context, a *api, store string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for again := true; again; again = sleep(ctx, 200*time.Millisecond) {
		calls.Go(func() { r.askTime(ctx, a, store) })
	}
}

func (r *run) askTime(ctx context.Context, a *api, store string) {
	var answer struct {
		Era              string
		Earliest, Latest time.Time
	}
	start := r.clock.now()
	if a.json(ctx, readLimit, store+"/v1/time", a.Operator, "", &answer) != nil {
		return
	}
	reading := Reading{Span{start, r.clock.now()}, a.name, store, answer.Era, answer.Earliest, answer.Latest}
	r.locked(func() { r.record.Readings = append(r.record.Readings, reading) })
}

// readAtRest waits until all stores report one state, and reads everything. It
// reads again if the state changed meanwhile, as a late crossing may make it.
func (r *run) readAtRest(ctx context.Context) {
	var reads []*Read
	var err error
	await(ctx, 3*r.patience, func() bool {
		var before, after []*Read
		if before, err = r.agreement(ctx); err != nil {
			return false
		}
		if reads, err = r.readEverything(ctx, before); err != nil {
			return false
		}
		if err = r.finishClients(ctx, before); err != nil {
			return false
		}
		if after, err = r.agreement(ctx); err == nil && state(after[0]) != state(before[0]) {
			err = fmt.Errorf("the state keeps changing, from %s to %s", state(before[0]), state(after[0]))
		}
		reads = append(reads, before...)
		return err == nil
	})
	if err != nil {
		r.trouble(fmt.Sprintf("the networks did not come to rest within %v: %v", 3*r.patience, err))
		return
	}
	r.locked(func() { r.record.Reads = append(r.record.Reads, reads...) })
	sleep(ctx, time.Second) // for readings of the time after the last import point
}

// finishClients records how the followers and the revoked source ended.
func (r *run) finishClients(ctx context.Context, statuses []*Read) error {
	var copies []Copy
	for _, f := range r.followers {
		i := slices.IndexFunc(statuses, func(s *Read) bool { return s.Network == f.api.name })
		c, err := f.finish(ctx, statuses[i].Store)
		if err != nil {
			return fmt.Errorf("follow %s: %w", f.api.name, err)
		}
		copies = append(copies, c)
	}
	revocation, err := r.doomed.probe(ctx, statuses)
	r.locked(func() { r.record.Copies, r.record.Revoked = copies, revocation })
	return err
}

func state(status *Read) string {
	a := status.Answer
	return text([]any{a.Counts, a.Holdings, a.Picture, a.Joint, a.Policy})
}

// upToDate fails unless each import point of a status is later than the end of
// the load. A point that never moved would claim nothing, and so never be wrong.
func (r *run) upToDate(status *Read) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for origin, point := range status.Answer.Imports {
		if !slices.Contains(r.record.Networks, origin) {
			continue
		}
		if point.AsOf == nil || !slices.ContainsFunc(r.record.Readings, func(t Reading) bool {
			return t.Start.Real > r.record.Load.End.Real && t.Network == origin && t.Era == point.Era && t.Latest.Before(*point.AsOf)
		}) {
			return fmt.Errorf("%v still shows %s as of %v in era %s", status, origin, point.AsOf, point.Era)
		}
	}
	return nil
}

// agreement returns every store's status, if they are all the same and up to
// date. Networks that others harm need only a majority to answer.
func (r *run) agreement(ctx context.Context) ([]*Read, error) {
	var all []*Read
	for _, a := range r.apis {
		silent := 0
		for _, store := range a.URLs {
			got, err := r.ask(ctx, a, readLimit, Read{Kind: status, Store: store, Final: true})
			if err != nil {
				if silent++; r.record.Alone || 2*silent >= len(a.URLs) {
					return nil, err
				}
				continue
			}
			if err := r.upToDate(got); err != nil {
				return nil, err
			}
			if got.Answer.Joint == "" {
				return nil, fmt.Errorf("%v has no joint digest", got)
			}
			if all = append(all, got); state(got) != state(all[0]) {
				return nil, fmt.Errorf("%v has %s, but %v has %s", got, state(got), all[0], state(all[0]))
			}
		}
	}
	return all, nil
}

// readEverything reads the queue and the export of each store that gave a
// status, and each fact in each network. Networks that hold others' data too
// are read thing by thing, which leaves out most bulk things.
func (r *run) readEverything(ctx context.Context, statuses []*Read) ([]*Read, error) {
	facts, things := map[Fact]bool{}, map[string]bool{}
	for _, report := range r.record.Reports {
		facts[Fact{report.Thing, report.Attribute}], things[report.Thing] = true, true
	}
	for seq := range sampled {
		thing := bulkThing(r.record.Tag, seq)
		facts[Fact{thing, "status"}], things[thing] = true, true
	}
	var wg sync.WaitGroup
	var reads []*Read
	var failure error
	for _, a := range r.apis {
		var stores []string
		var plan []Read
		for _, s := range statuses {
			if s.Network != a.name {
				continue
			}
			stores = append(stores, s.Store)
			plan = append(plan, Read{Kind: queue, Store: s.Store})
			if r.record.Alone {
				plan = append(plan, Read{Kind: history, Store: s.Store})
			}
		}
		for f := range facts {
			plan = append(plan, Read{Kind: fact, Store: stores[len(plan)%len(stores)], Thing: f.Thing, Attribute: f.Attribute})
		}
		for thing := range things {
			if !r.record.Alone {
				plan = append(plan, Read{Kind: history, Store: stores[len(plan)%len(stores)], Thing: thing})
			}
		}
		for _, store := range stores {
			wg.Go(func() {
				for _, read := range plan {
					if read.Store != store {
						continue
					}
					read.Final = true
					got, err := r.ask(ctx, a, r.patience, read)
					if err != nil {
						r.locked(func() { failure = err })
						return
					}
					r.locked(func() { reads = append(reads, got) })
				}
			})
		}
	}
	wg.Wait()
	return reads, failure
}
