// Package selfrepair gives a dead store's partitions to other stores, with no operator and no root key.
//
// The steps are these.
//
//  1. A store whose neighbour has been silent for the stated time waits a random while more, so that one goes first.
//  2. It polls every store, and Decide turns the answers into a placement.Repair, or into the reason for none.
//  3. It publishes the repair on a quorum. That has no effect, except that every later repair gets a higher number.
//  4. It publishes that the repair has begun. From there on this is a map like the root's: the new replicas
//     copy from a majority of the old ones, and a store declares it settled.
//
// These hold whatever the timing.
//
//   - Nothing rests on there being one author. Two repairs are rival maps: the higher is in force, and copies from the other.
//   - Nothing rests on the store's being dead. One that was only cut off learns of the map, and hands over what it alone has.
//   - A partition is repaired only if a majority of it has just answered, and so have most stores or a majority of every other.
//     So the minority's side of a cut does nothing.
//   - Every map of the root outranks the repairs of earlier ones, and only such a map makes a store delete a copy.
//   - Every store checks a repair for itself, by placement.Map.Apply.
package selfrepair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// DefaultAfter outlasts a reboot, and the merge during which a store has died.
const DefaultAfter = 15 * time.Minute

const (
	lookEvery = time.Second
	// proposalTakes is longer than a publisher waits for a store that is dead.
	proposalTakes = 5 * time.Second
	// beginWithin bounds the age of the poll on which a repair begins.
	beginWithin = 30 * time.Second
)

var (
	// AlarmCopiesShort is raised while some replicas of a dead store have nowhere to go.
	AlarmCopiesShort = alarm.Declare("copies_short", alarm.Page)
	// AlarmStoreUnused is raised by a store that has come back after its partitions were given to others.
	AlarmStoreUnused = alarm.Declare("store_unused", alarm.Ticket)
)

// A Board holds the network's documents. It is a *gossip.Board.
type Board interface {
	State() *metadata.State
	// Publish returns once a quorum has the documents on disk. After an error they may spread all the same.
	Publish(ctx context.Context, docs ...metadata.Document) error
}

// A Monitor tells how the stores are. It is a *condition.Monitor.
type Monitor interface {
	Silent() map[string]time.Duration
	Poll(ctx context.Context, maps ...*placement.Map) condition.Reports
}

// A Repairer is one store's part in self-repair. It makes no call until a neighbour has been silent for After.
type Repairer struct {
	Identity *trust.Identity
	Board    Board
	Monitor  Monitor
	Alarms   *alarm.Set
	Log      *slog.Logger
	After    time.Duration
}

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	r.Alarms.Watch(AlarmStoreUnused, r.unusedAlarm)
	shortest := r.After / 10
	for spread := shortest; host.Sleep(ctx, lookEvery); {
		if !r.overdue() {
			r.Alarms.Clear(AlarmCopiesShort, r.Identity.Network)
			spread = shortest
			continue
		}
		last := r.Board.State().LastRepair()
		if !host.Sleep(ctx, rand.N(spread+1)) || !r.overdue() || r.giveWay(ctx, last) {
			continue
		}
		// A poll calls every store, so they grow rare while only an operator can help.
		if spread = min(2*spread, r.After); r.attempt(ctx, last) {
			spread = shortest
		}
	}
}

func (r *Repairer) overdue() bool {
	for _, silence := range r.Monitor.Silent() {
		if silence >= r.After {
			return true
		}
	}
	return false
}

// giveWay reports whether another store has proposed a repair since the last one known, and if so gives it time to begin.
// Stores that proposed in turn, each before the last could begin, would get nowhere.
func (r *Repairer) giveWay(ctx context.Context, last int) bool {
	if r.Board.State().LastRepair() == last {
		return false
	}
	host.Sleep(ctx, proposalTakes)
	return true
}

// attempt polls the stores, and begins a repair if it can. It reports whether to look again soon.
func (r *Repairer) attempt(ctx context.Context, last int) (soon bool) {
	state := r.Board.State()
	maps := state.MapsInUse()
	// While a loss is open, the dead store's disk may be all that is left, and the operator chooses the map.
	if len(maps) == 0 || state.Superseded() || len(state.OpenLosses()) > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, beginWithin)
	defer cancel()
	d := Decide(maps, r.Monitor.Poll(ctx, maps...), r.After)
	if d.Unplaced > 0 {
		r.Alarms.Raise(AlarmCopiesShort, r.Identity.Network, "%d replicas of %.200s cannot be made again, since no store in a free zone has room. "+
			"One more failure may stop their partitions. Bring those stores back, or run 'entente node replace'.", d.Unplaced, strings.Join(d.Overdue, ", "))
	}
	if d.Repair != nil && !r.giveWay(ctx, last) {
		if err := r.begin(ctx, d.Repair); err != nil {
			r.Log.Warn("begin a repair", "dead", d.Overdue, "error", err)
		} else {
			r.Log.Warn("gave the replicas of dead stores to others", "dead", d.Overdue, "replicas", len(d.Repair.Moves), "map", d.Repair.ID().String())
		}
	}
	stuck := d.Obstacle == None && len(d.Overdue) > 0 && d.Repair == nil
	return d.Obstacle != NoMajority && d.Unplaced == 0 && !stuck
}

var errOvertaken = errors.New("another map has come first")

func (r *Repairer) begin(ctx context.Context, repair *placement.Repair) error {
	if err := r.Board.Publish(ctx, metadata.NewRepair(r.Identity, repair)); err != nil {
		return fmt.Errorf("propose: %w", err)
	}
	if r.Board.State().Map(r.Identity.Network).ID != repair.Parent {
		return errOvertaken
	} else if err := ctx.Err(); err != nil {
		return err
	}
	return r.Board.Publish(ctx, metadata.NewBegun(r.Identity, repair.ID()))
}

// unusedAlarm tells the operator that this store is back, since only the root can give it its share again.
func (r *Repairer) unusedAlarm() map[string]string {
	self, m := r.Identity.Node, r.Board.State().Map(r.Identity.Network)
	if m == nil || !m.Repaired() {
		return nil
	}
	short := len(m.Root().Held(self)) - len(m.Held(self))
	if short <= 0 {
		return nil
	}
	return map[string]string{self: fmt.Sprintf("%s is back, but other stores took %d of its replicas while it was away. Run 'entente node rebalance' to give it a share again.", self, short)}
}
