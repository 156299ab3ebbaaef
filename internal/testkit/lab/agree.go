package lab

import (
	"context"
	"fmt"
	"maps"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab/machine"
)

// Up founds or resumes a lab, starts all of it with its links up, and announces it.
func Up(ctx context.Context, c Config) (*Lab, error) {
	l, err := Open(ctx, c)
	if err != nil {
		return nil, err
	}
	if err = l.Connect(ctx); err == nil {
		err = l.Announce()
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Connect starts every node, heals every link, and waits until each store has heard from every partner.
func (l *Lab) Connect(ctx context.Context) error {
	if err := l.OnLinks(ctx, machine.Task{Verb: machine.Heal}, l.Links...); err != nil {
		return err
	}
	if err := l.Start(ctx, l.Nodes...); err != nil {
		return err
	}
	_, err := l.Await(ctx, l.Select("", Store), func(stores []Node, all []*client.Status) error {
		for i, status := range all {
			for partner, point := range status.Imports {
				// An operator may have paused a link before the lab last stopped.
				if point.Link != "paused" && !l.Resumed && (point.AsOf == nil || point.Link != "up") {
					return fmt.Errorf("%s has yet to hear from %s", stores[i].Name, partner)
				}
			}
		}
		return nil
	})
	return err
}

// Await asks stores for their status until all answer and accept returns nil.
// If ctx ends first, the error says what was still wrong.
func (c *Cluster) Await(ctx context.Context, stores []Node, accept func([]Node, []*client.Status) error) ([]*client.Status, error) {
	clients, all := make([]*client.Client, len(stores)), make([]*client.Status, len(stores))
	for i, store := range stores {
		var err error
		if clients[i], err = c.Client(store); err != nil {
			return nil, err
		}
		defer clients[i].Close()
	}
	var wrong error
	for {
		err := each(clients, func(i int, c *client.Client) (err error) {
			if all[i], err = c.Status(ctx); err != nil {
				return fmt.Errorf("ask %s for its status: %w", stores[i].Name, err)
			}
			return nil
		})
		if err == nil {
			if err = accept(stores, all); err == nil {
				return all, nil
			}
		}
		if wrong == nil || ctx.Err() == nil {
			wrong = err
		}
		if !host.Sleep(ctx, max(25*time.Millisecond, time.Duration(len(stores))*2*time.Millisecond)) {
			return nil, wrong
		}
	}
}

// Agreement waits until stores report the same holdings, policy and picture.
func (c *Cluster) Agreement(ctx context.Context, stores []Node) (*client.Status, error) {
	all, err := c.Await(ctx, stores, func(stores []Node, all []*client.Status) error {
		for i, s := range all {
			switch first := all[0]; {
			case s.HoldingsDigest != first.HoldingsDigest || !maps.Equal(nonZero(s.Observations), nonZero(first.Observations)):
				return fmt.Errorf("%s holds %v (%s), but %s holds %v (%s)",
					stores[i].Name, s.Observations, s.HoldingsDigest, stores[0].Name, first.Observations, first.HoldingsDigest)
			case s.PolicyVersion != first.PolicyVersion:
				return fmt.Errorf("%s and %s have different policy versions", stores[i].Name, stores[0].Name)
			case s.PictureDigest != first.PictureDigest || s.Facts != first.Facts || s.Contested != first.Contested:
				return fmt.Errorf("%s and %s hold the same under one policy, but their pictures differ: %s with %d facts and %d queued, against %s with %d and %d",
					stores[i].Name, stores[0].Name, s.PictureDigest, s.Facts, s.Contested, first.PictureDigest, first.Facts, first.Contested)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all[0], nil
}

func nonZero(counts map[string]int64) map[string]int64 {
	counts = maps.Clone(counts)
	maps.DeleteFunc(counts, func(_ string, n int64) bool { return n == 0 })
	return counts
}
