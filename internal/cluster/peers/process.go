package peers

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
)

// A Process is one running of a store, at some address.
//
// A store that is moved keeps its key, so the machine that it has left can still run under its name. Only
// the process at the address in force is the store. Any other stands down, and its peers refuse it.
type Process struct {
	// Bereft says that it has found all the replicas of a partition empty, and has yet to declare that.
	Bereft atomic.Bool

	table *Table
	state func() *metadata.State
	at    atomic.Pointer[string]
}

// NewProcess returns the process of a table's own store. The address is "" if its folder does not say.
func NewProcess(t *Table, state func() *metadata.State, address string) *Process {
	p := &Process{table: t, state: state}
	p.TakeUp(address)
	return p
}

// Address returns where the process is known to be.
func (p *Process) Address() string { return *p.at.Load() }

// TakeUp notes that another address leads to this very process.
func (p *Process) TakeUp(address string) { p.at.Store(&address) }

// Moved fails if the store's address is no longer that of this process, or its site no longer the network's.
func (p *Process) Moved() error {
	if p.state().Superseded() {
		return fmt.Errorf("%w: %w", rpc.ErrOutdated, metadata.ErrSuperseded)
	}
	return p.CheckAddress()
}

// CheckAddress is Moved for the address alone.
func (p *Process) CheckAddress() error { return p.check(p.table.Self, p.Address()) }

// AtFormerAddress is like Moved, and holds also once the store has been drained.
func (p *Process) AtFormerAddress() bool {
	return slices.Contains(p.state().FormerAddresses(p.table.Self), p.Address())
}

// CheckEnds fails if either end of a call, whose caller says where it is, has been moved.
func (p *Process) CheckEnds(ctx context.Context, from string) error {
	if err := p.Moved(); err != nil {
		return err
	}
	if from == p.Address() { // its own call, perhaps on another's behalf
		return nil
	}
	return p.check(rpc.Caller(ctx).Node, from)
}

func (p *Process) check(name, address string) error {
	if now := p.table.Layout().Address(name); now != address && now != "" && address != "" {
		return fmt.Errorf("%w: %s has been moved from %s to %s", rpc.ErrOutdated, name, address, now)
	}
	return nil
}
