package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// A stage is how far a merge has come. A store claims it when one of its watermarks has passed link-up.
type stage int

const (
	urgentPicture stage = iota
	wholePicture
	wholeHistory
	stages
)

func (s stage) String() string { return [...]string{"urgent picture", "picture", "history"}[s] }

func (s stage) watermark(i answer.Import) *time.Time {
	return [...]*time.Time{i.UrgentAsOf, i.PictureAsOf, i.AsOf}[s]
}

func (s stage) era(i answer.Import) string { return [...]string{i.PictureEra, i.PictureEra, i.Era}[s] }

// precedes reports whether one era began before another. Its labels may still be the later, if the clocks were set back between them.
func precedes(era, other string) bool {
	return cmp.Or(len(era)-len(other), cmp.Compare(era, other)) < 0
}

// mark finds the latest that each network's timeline can have read at m.marked.
func (m *merge) mark(ctx context.Context) error {
	return each(m.world.Networks, func(_ int, n fleet.Network) error {
		operator, err := client.New(n.Access)
		if err != nil {
			return err
		}
		defer operator.Close()
		return fleet.Persist(ctx, func() error {
			passed := time.Since(m.marked)
			now, err := operator.Time(ctx)
			if err != nil {
				return err
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			then := now.Latest.Add(-passed + passed*timeline.DriftPPM/1e6)
			if old, ok := m.marks[n.Name]; !ok || then.Before(old) {
				m.marks[n.Name], m.markEras[n.Name] = then, now.Era
			}
			return nil
		})
	})
}

// trueMS returns a true time that had come when a network's timeline read t.
func (m *merge) trueMS(network string, t time.Time) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	since := t.Sub(m.marks[network])
	return (m.marked.Sub(m.clock.Zero) + m.clock.Advanced() + since - since*timeline.DriftPPM/1e6).Milliseconds()
}

func (m *merge) reached(at stage, network string, imports map[string]answer.Import) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for partner := range m.marks {
		if partner != network && !m.passes(at, partner, imports) {
			return false
		}
	}
	return true
}

// passes reports whether a stage's watermark for one partner has passed link-up. The caller holds m.mu.
func (m *merge) passes(at stage, partner string, imports map[string]answer.Import) bool {
	asOf := at.watermark(imports[partner])
	return asOf != nil && !asOf.Before(m.marks[partner]) && !precedes(at.era(imports[partner]), m.markEras[partner])
}

// arrive notes that a stage has taken until now.
func (m *merge) arrive(at stage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals[at] = time.Since(m.linkUp).Seconds()
}

// awaitCourses waits until the courses of one network's live stores, or with no name all networks', are as wanted.
func (m *merge) awaitCourses(ctx context.Context, network string, wanted func(first, c *course) bool) error {
	for {
		var live []*course
		m.mu.Lock()
		for _, n := range m.lab.Select(network, lab.Store) {
			if !slices.Contains(m.down, n) {
				live = append(live, m.courses[n.Name])
			}
		}
		behind := slices.ContainsFunc(live, func(c *course) bool { return !wanted(live[0], c) })
		m.mu.Unlock()
		if !behind {
			return nil
		} else if !host.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// awaitPicture times a stage before the last, and has each network's things read as soon as it claims that stage.
func (m *merge) awaitPicture(ctx context.Context, at stage, things []string) error {
	if err := each(m.lab.Order, func(i int, network string) error {
		err := m.awaitCourses(ctx, network, func(_, c *course) bool { return c.claimed[at] })
		if err == nil && len(things) > 0 && !m.doomed(network) {
			m.glimpsing.Go(func() error { return m.glimpse(ctx, i, at, things) })
		}
		return err
	}); err != nil {
		return err
	}
	m.say("%v claimed in %.2f s", at, time.Since(m.linkUp).Seconds())
	var err error
	if at == urgentPicture {
		// A status would first settle every other verdict too.
		err = m.awaitCourses(ctx, "", func(first, c *course) bool { return c.policy == first.policy || c.claimed[wholeHistory] })
	} else {
		err = m.awaitStatus(ctx, at)
	}
	if err == nil {
		m.arrive(at)
		m.say("%v in %.2f s", at, time.Since(m.linkUp).Seconds())
	}
	return err
}

// awaitStatus returns once every live store's status claims a stage, all under one policy version, and lists have then been answered.
func (m *merge) awaitStatus(ctx context.Context, at stage) error {
	for {
		asking, stop := context.WithCancel(ctx)
		m.mu.Lock()
		m.onStrike = append(m.onStrike, stop)
		m.mu.Unlock()
		_, err := m.lab.Await(asking, slices.DeleteFunc(m.lab.Select("", lab.Store), m.isDown), func(stores []lab.Node, all []lab.View) (err error) {
			if len(m.Hosts) > 0 {
				defer func() { m.say("%v: %s", at, slowest(stores, all, err)) }()
			}
			for i, status := range all {
				if !m.reached(at, stores[i].Network, status.Imports) {
					return fmt.Errorf("the %v of %s is from before link-up", at, stores[i].Name)
				} else if status.PolicyVersion != all[0].PolicyVersion {
					return fmt.Errorf("%s and %s have different policy versions", stores[i].Name, stores[0].Name)
				}
			}
			if at == wholeHistory {
				m.noteJudged(stores, all)
			}
			return nil
		})
		if err == nil {
			err = m.firstLists(asking, slices.DeleteFunc(m.lab.Select("", lab.Store), m.isDown))
		}
		struck := errors.Is(asking.Err(), context.Canceled) && ctx.Err() == nil
		if stop(); err == nil || !struck {
			return err
		}
	}
}
