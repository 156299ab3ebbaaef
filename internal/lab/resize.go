package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"entente/client"
	"entente/internal/charter"
	"entente/internal/found"
	"entente/internal/host"
	"entente/internal/lab/machine"
)

// AddStore starts one more store on this machine, and publishes a map that has
// it. The store is a guest: tasks reach it, but the Cluster does not list it.
func (l *Lab) AddStore(ctx context.Context, network string) (Node, error) {
	port, release, err := reservePorts(2)
	if err != nil {
		return Node{}, err
	}
	l.mu.Lock()
	l.guests++
	slot := len(l.Nodes) + l.guests
	l.closers = append(l.closers, release)
	l.mu.Unlock()
	n := Node{
		Name: fmt.Sprintf("%s-guest-%d", network, slot), Network: network, Role: Store,
		Outward: net.JoinHostPort(loopback, strconv.Itoa(port)), Address: net.JoinHostPort(loopback, strconv.Itoa(port+1)),
	}
	if err := l.changeMap(ctx, network, found.Change{Add: []found.Spec{l.spec(&n)}}); err != nil {
		return n, err
	}
	if err := l.install(ctx, n, true); err != nil {
		return n, err
	}
	if err := l.On(ctx, machine.Task{Verb: machine.Declare, Network: network, Slot: slot, Address: n.Address}, n); err != nil {
		return n, err
	}
	return n, l.On(ctx, machine.Task{Verb: machine.Start}, n)
}

// Drain publishes a map without a store. The store must run until the map is settled.
func (l *Lab) Drain(ctx context.Context, n Node) error {
	return l.changeMap(ctx, n.Network, found.Change{Drain: []string{n.Name}})
}

func (l *Lab) changeMap(ctx context.Context, network string, change found.Change) error {
	return l.govern(ctx, network, func(n *found.Network, operator *client.Client) error {
		if err := n.Change(change); err != nil {
			return err
		}
		return keepTrying(ctx, func() error { return operator.Publish(ctx, documentsOf(n)...) })
	})
}

// AwaitMap waits until a network's stores have declared its newest map settled.
func (l *Lab) AwaitMap(ctx context.Context, network string) error {
	return l.govern(ctx, network, func(n *found.Network, operator *client.Client) error {
		return keepTrying(ctx, func() error {
			documents, err := operator.Documents(ctx)
			for _, d := range documents {
				_ = n.Add(charter.Document(d)) // one that needs a later one is added in the next round
			}
			if err == nil && (n.State.PreviousMap() != nil || n.State.Map(network).Version != n.State.LatestMap().Version) {
				err = errors.New("the newest map is not settled")
			}
			return err
		})
	})
}

// govern does something as a network's operator, and saves its folder.
func (l *Lab) govern(ctx context.Context, network string, do func(*found.Network, *client.Client) error) error {
	n, err := found.Load(l.Networks[network].Folder)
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
