package lab

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/answer"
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
	_, err := l.Await(ctx, l.Select("", Store), func(stores []Node, all []View) error {
		for i, status := range all {
			for partner, point := range status.Imports {
				// An operator may have paused a link before the lab last stopped.
				if point.Link != "paused" && !l.Resumed && (point.AsOf == nil || point.Link != "up" && l.linked(stores[i].Network, partner)) {
					return fmt.Errorf("%s has yet to hear from %s", stores[i].Name, partner)
				}
			}
		}
		return nil
	})
	return err
}

func (c *Cluster) linked(a, b string) bool {
	_, err := c.Between(a, b)
	return err == nil
}

// A View is what one store shows.
type View struct {
	answer.Freshness
	// A status is work for a whole network, so of many stores only the first few give one. Each of many gives its own replicas.
	Status   *client.Status
	Replicas []answer.Replica
	Took     time.Duration // to answer
}

// view asks a store, which is at some place among so many of its network that are being asked.
func view(ctx context.Context, c *client.Client, place, stores int) (v View, err error) {
	const statuses = 2
	defer func(asked time.Time) { v.Took = time.Since(asked) }(time.Now())
	if stores > peers.FewStores {
		own, err := c.Replicas(ctx)
		if err != nil {
			return v, err
		}
		if v.Freshness, v.Replicas = own.Freshness, own.Replicas; place >= statuses && len(v.Replicas) > 0 {
			return v, nil
		}
	}
	if v.Status, err = c.Status(ctx); err == nil {
		v.Freshness = v.Status.Freshness
	}
	return v, err
}

// Await asks stores for their views until all answer and accept returns nil. To give one, a
// store must have judged all that it holds. If ctx ends first, the error says what was still wrong.
func (c *Cluster) Await(ctx context.Context, stores []Node, accept func([]Node, []View) error) ([]View, error) {
	clients, all := make([]*client.Client, len(stores)), make([]View, len(stores))
	places, sizes := make([]int, len(stores)), map[string]int{}
	for i, store := range stores {
		var err error
		if clients[i], err = c.Client(store); err != nil {
			return nil, err
		}
		defer clients[i].Close()
		places[i] = sizes[store.Network]
		sizes[store.Network]++
	}
	var wrong error
	for {
		err := each(clients, func(i int, c *client.Client) (err error) {
			if all[i], err = view(ctx, c, places[i], sizes[stores[i].Network]); err != nil {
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
	all, err := c.Await(ctx, stores, func(stores []Node, all []View) error {
		for i, v := range all {
			switch s, first := v.Status, all[0].Status; {
			case v.PolicyVersion != first.PolicyVersion:
				return fmt.Errorf("%s and %s have different policy versions", stores[i].Name, stores[0].Name)
			case s == nil:
			case s.HoldingsDigest != first.HoldingsDigest || !maps.Equal(nonZero(s.Observations), nonZero(first.Observations)):
				return fmt.Errorf("%s holds %v (%s), but %s holds %v (%s)",
					stores[i].Name, s.Observations, s.HoldingsDigest, stores[0].Name, first.Observations, first.HoldingsDigest)
			case s.PictureDigest != first.PictureDigest || s.Facts != first.Facts || s.Contested != first.Contested:
				return fmt.Errorf("%s and %s hold the same under one policy, but their pictures differ: %s with %d facts and %d queued, against %s with %d and %d",
					stores[i].Name, stores[0].Name, s.PictureDigest, s.Facts, s.Contested, first.PictureDigest, first.Facts, first.Contested)
			case s.JointDigest != first.JointDigest || i > 0 && s.JointDigest == "":
				return fmt.Errorf("%s and %s hold the same under one policy, but their joint digests are %q and %q", stores[i].Name, stores[0].Name, s.JointDigest, first.JointDigest)
			}
		}
		return replicasAgree(stores, all)
	})
	if err != nil {
		return nil, err
	}
	return all[0].Status, nil
}

func replicasAgree(stores []Node, all []View) error {
	firsts, at := map[int]answer.Replica{}, map[int]string{}
	for i, v := range all {
		for _, r := range v.Replicas {
			r.Observations = nonZero(r.Observations)
			if first, seen := firsts[r.Partition]; !seen {
				firsts[r.Partition], at[r.Partition] = r, stores[i].Name
			} else if !reflect.DeepEqual(r, first) {
				return fmt.Errorf("%s has %+v, but %s has %+v", stores[i].Name, r, at[r.Partition], first)
			}
		}
	}
	return nil
}

func nonZero(counts map[string]int64) map[string]int64 {
	kept := map[string]int64{}
	maps.Copy(kept, counts)
	maps.DeleteFunc(kept, func(_ string, n int64) bool { return n == 0 })
	return kept
}
