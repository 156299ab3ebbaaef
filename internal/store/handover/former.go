package handover

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/loss"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
)

// A machine that a store has left, or a store that has left the map, may hold reports that the network lacks. Nobody
// asks it for its alarms, and it may not know that it has left. So the network looks for those that still run.
// It takes nothing from them, and tells those that have their disks only of a takeover: without one, either side may be a copy in a test room.

// A former machine serves until the next look, and wiped ones wait for it only a few seconds.
const (
	lookTick    = 2 * time.Second
	lookTimeout = 3 * time.Second
	hearsWithin = 5 * time.Second // a store that has just left the map may not know it yet
)

var alarmSuperseded = alarm.Declare("site_superseded", alarm.Page)

// formerAlarms holds the messages that one look gives, by the store's name.
type formerAlarms struct{ moved, serving map[string]string }

// runFormerAddresses raises an alarm for each such machine, and while this process is one.
func (g *Giver) runFormerAddresses() {
	var last atomic.Pointer[formerAlarms]
	last.Store(new(formerAlarms))
	g.Alarms.Watch(alarmFormerServes, func() map[string]string { return last.Load().serving })
	g.Alarms.Watch(alarmSuperseded, func() map[string]string {
		if !g.Board.State().Superseded() {
			return nil
		}
		return map[string]string{g.Peers.Self: "This store serves nothing, as " + metadata.ErrSuperseded.Error() + ". Keep its disk. With that site's folder, " +
			"'entente sync FOLDER --url' and this store's URL has it hand over. If this site is the real one, run 'entente sync FOLDER --take-over' with its own."}
	})
	g.Alarms.Watch(alarmMoved, func() map[string]string {
		if err := g.Process.CheckAddress(); err != nil {
			return map[string]string{g.Peers.Self: fmt.Sprintf("This process serves nothing (%v). Run the store there from its new folder. "+
				"Keep this disk unless the log says that everything was handed over.", err)}
		}
		return last.Load().moved
	})
	for since, began := map[string]time.Time{}, time.Now(); host.Pause(g.Peers.Context, max(lookTick-time.Since(began), time.Millisecond), nil); {
		began = time.Now()
		machines := g.formerMachines()
		var wg sync.WaitGroup
		for _, m := range machines {
			wg.Go(func() { m.remedy, m.serving = g.askAfter(m.name, m.address) })
		}
		wg.Wait()
		last.Store(g.alarmsFor(machines, since))
	}
}

// A formerMachine is where a store once ran, and what askAfter has found there.
type formerMachine struct {
	name, address string
	moved         bool // or else the store has left the map
	remedy        string
	serving       bool
}

// formerMachines returns those that this store looks for: its own, and at the first partition's replicas those of the stores that have left the map.
func (g *Giver) formerMachines() (all []*formerMachine) {
	state, names := g.Board.State(), []string{g.Peers.Self}
	if g.Peers.Layout().Holds(g.Peers.Self, 0) {
		former := state.FormerStores()
		for _, name := range slices.Sorted(maps.Keys(former)) {
			names, all = append(names, name), append(all, &formerMachine{name: name, address: former[name]})
		}
	}
	if g.Process.Moved() != nil {
		return all
	}
	for _, name := range names {
		for _, address := range state.FormerAddresses(name) {
			all = append(all, &formerMachine{name: name, address: address, moved: true})
		}
	}
	return all
}

// alarmsFor keeps, in since, when each store that has left the map was first found running with something to hand over.
func (g *Giver) alarmsFor(machines []*formerMachine, since map[string]time.Time) *formerAlarms {
	found, running := &formerAlarms{map[string]string{}, map[string]string{}}, map[string]bool{}
	for _, m := range machines {
		switch name := m.name; {
		case m.remedy == "":
		case m.moved:
			if found.moved[name] = fmt.Sprintf("%s still runs at its former address, %s. %s", name, m.address, m.remedy); m.serving {
				found.serving[name] = found.moved[name]
			}
		case m.serving || !g.Board.State().HasHandedOver(name):
			if running[name] = true; since[name].IsZero() {
				since[name] = time.Now()
			} else if m.serving && time.Since(since[name]) > hearsWithin {
				found.serving[name] = fmt.Sprintf("%s has left the map and still runs at %s. %s", name, m.address, m.remedy)
			} else if !m.serving && time.Since(since[name]) > handOverPatience {
				g.Alarms.Raise(alarmNotHandedOver, name, "%s has left the map and still runs at %s, but has not handed over. Keep its disk, and read its log. %s", name, m.address, m.remedy)
			}
		}
	}
	for name := range since {
		if !running[name] {
			g.Alarms.Clear(alarmNotHandedOver, name)
			delete(since, name)
		}
	}
	return found
}

// askAfter looks for another process that runs as a store at an address. It says what to
// do about that process, or nothing if there is none, and whether it may confirm or hold reports that will not come by themselves.
func (g *Giver) askAfter(name, address string) (remedy string, serving bool) {
	const tell = "Unless either is a copy, tell it with 'entente sync FOLDER --url' and its URL: it then hands over, and serves no more."
	reply, err := g.whoRuns(name, address)
	retired, stolen := errors.Is(err, metadata.ErrKeyRetired), errors.Is(err, metadata.ErrKeyStolen)
	if retired {
		reply, err = g.dismiss(name, address, g.Board.State().Retirements())
	} else if err == nil && reply.Life != g.Life && reply.Serving && reply.Emptied {
		if heard, err := g.dismiss(name, address, g.Board.State().StartingDocuments()); err == nil {
			reply = heard
		}
	}
	g.noteFormer(name, address, reply, err == nil && !stolen && reply.Life != g.Life)
	switch {
	case retired && (err != nil || reply.Serving || !reply.Spent):
		return "It may confirm reports that this network lacks. Its key is retired, so it cannot hand them over. " +
			"Stop it, run 'entente node salvage' there, and restore that file, unless the machine may have been in other hands.", true
	case err != nil || reply.Life == g.Life:
		return "", false
	case reply.Superseded:
		return "It has heard of the takeover, and serves nothing. It may have confirmed reports before that. Unless they were an exercise, " +
			"have it hand them over with 'entente sync FOLDER --url' and its URL.", true
	case reply.Withheld != nil:
		return "It has heard that it has left, and serves nothing. " + *reply.Withheld + ".", true
	case !reply.Serving:
		return "It has heard that it has left, and serves nothing.", false
	}
	return "It has not heard that it has left, so it may confirm reports that this network lacks, give old answers and serve revoked tokens. " + tell, true
}

// noteFormer passes on what a look has found, unless this process is itself a former one. A stolen key's word counts for nothing.
func (g *Giver) noteFormer(name, address string, reply looked, believed bool) {
	state := g.Board.State()
	found := loss.Former{Store: name, Address: address}
	found.HandedOver = state.HasMemo(name, leftMemo, address) || state.HasHandedOver(name) && !slices.Contains(state.FormerAddresses(name), address)
	if believed {
		found.Life, found.Holds = reply.Life, reply.Holds
	}
	if !g.isFormer() && g.Standing.Refilled() {
		g.CheckFormer(found)
	}
}
