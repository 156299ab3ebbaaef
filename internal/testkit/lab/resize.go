package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/lab/ports"
	"example.org/entente/internal/tool/admin"
)

// AddStores starts more stores on this machine, and publishes one map that has
// them. They are guests: tasks reach them, but the Cluster does not list them.
func (l *Lab) AddStores(ctx context.Context, network string, count int) ([]Node, error) {
	port, release, err := ports.Reserve(2 * count)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	firstSlot := len(l.Nodes) + l.guests + 1
	l.guests += count
	l.closers = append(l.closers, release)
	l.mu.Unlock()
	guests := make([]Node, count)
	var change admin.Change
	for i := range guests {
		guests[i] = Node{
			Name: fmt.Sprintf("%s-guest-%d", network, firstSlot+i), Network: network, Role: Store,
			Outward: net.JoinHostPort(loopback, strconv.Itoa(port+2*i)), Address: net.JoinHostPort(loopback, strconv.Itoa(port+2*i+1)),
		}
		change.Add = append(change.Add, l.spec(&guests[i]))
	}
	if err := l.changeMap(ctx, network, change); err != nil {
		return guests, err
	}
	for i, n := range guests {
		if err := l.install(ctx, n, true); err != nil {
			return guests, err
		}
		if err := l.On(ctx, machine.Task{Verb: machine.Declare, Store: true, Network: network, Slot: firstSlot + i, Address: n.Address}, n); err != nil {
			return guests, err
		}
	}
	return guests, l.On(ctx, machine.Task{Verb: machine.Start}, guests...)
}

// Drain publishes a map without some stores. They must run until the map is settled.
func (l *Lab) Drain(ctx context.Context, network string, stores ...Node) error {
	var change admin.Change
	for _, n := range stores {
		change.Drain = append(change.Drain, n.Name)
	}
	return l.changeMap(ctx, network, change)
}

// Rebalance places a network's partitions by how many records each has, and waits until they have moved.
func (l *Lab) Rebalance(ctx context.Context, network string) error {
	var change admin.Change
	if err := l.govern(ctx, network, func(_ *admin.Network, operator *client.Client) error {
		return keepTrying(ctx, func() (err error) {
			change.Weights, err = admin.MeasureWeights(ctx, operator)
			return err
		})
	}); err != nil {
		return err
	}
	if err := l.changeMap(ctx, network, change); err != nil {
		return err
	}
	return l.AwaitMap(ctx, network)
}

func (l *Lab) changeMap(ctx context.Context, network string, change admin.Change) error {
	return l.govern(ctx, network, func(n *admin.Network, operator *client.Client) error {
		before := n.State
		if err := n.Change(change); err != nil {
			return err
		}
		// The folder may hold documents that the stores have since voided, and more than one request takes.
		var signed []metadata.Document
		for _, h := range n.State.Since(before) {
			signed = append(signed, h.Document)
		}
		return keepTrying(ctx, func() error { return admin.Publish(ctx, operator, signed) })
	})
}

// AwaitMap waits until a network's stores have declared its newest map settled,
// and the stores that it drained have handed over.
func (l *Lab) AwaitMap(ctx context.Context, network string, drained ...Node) error {
	return l.govern(ctx, network, func(n *admin.Network, operator *client.Client) error {
		return keepTrying(ctx, func() error {
			documents, err := operator.Documents(ctx, client.Stale())
			var fetched []metadata.Document
			for _, d := range documents {
				fetched = append(fetched, d)
			}
			_ = n.Add(fetched...) // a store that is behind has some that are void
			if err == nil && (n.State.PreviousMap() != nil || n.State.Map(network).Version != n.State.LatestMap().Version) {
				err = errors.New("the newest map is not settled")
			}
			for _, node := range drained {
				if err == nil && !n.State.HasHandedOver(node.Name) {
					err = errors.New(node.Name + " has not handed over")
				}
			}
			return err
		})
	})
}

// Withhold has a network sign and publish a rule that shares a kind with nobody.
func (l *Lab) Withhold(ctx context.Context, network, kind string) error {
	return l.govern(ctx, network, func(n *admin.Network, operator *client.Client) error {
		rule, err := n.ShareRule(kind, []string{admin.WithNobody})
		if err != nil {
			return err
		}
		return keepTrying(ctx, func() error { return operator.Publish(ctx, metadata.NewShareRule(n.Root, rule)) })
	})
}

// govern does something as a network's operator, and saves its folder.
func (l *Lab) govern(ctx context.Context, network string, do func(*admin.Network, *client.Client) error) error {
	n, err := admin.Load(l.Networks[network].Folder)
	if err != nil {
		return err
	}
	operator, err := client.New(l.Networks[network].Access())
	if err != nil {
		return err
	}
	defer operator.Close()
	return errors.Join(do(n, operator), ctx.Err(), n.Save(l.Networks[network].Folder))
}

func keepTrying(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !host.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
