package handover

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
)

// A machine that a store has left, or a store that has left the map, may hold reports that the network lacks. Nobody
// asks it for its alarms, and it may not know that it has left. So the network looks for those that still run.
// It takes nothing from them, and tells them only of a takeover: without one, either side may be a copy in a test room.

// After a takeover a former machine serves only until the next look, so every tick has one.
const (
	lookTick     = 2 * time.Second
	ticksPerLook = 10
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
	for since, tick := map[string]time.Time{}, 1; host.Pause(g.Peers.Context, lookTick, nil); tick++ {
		if tick%ticksPerLook != 0 && g.Board.State().Site(g.Identity.Network) == 0 {
			continue
		}
		found := formerAlarms{map[string]string{}, map[string]string{}}
		g.lookAtFormerAddresses(found)
		g.lookAtFormerStores(found, since)
		last.Store(&found)
	}
}

func (g *Giver) lookAtFormerAddresses(found formerAlarms) {
	if g.Process.Moved() != nil {
		return
	}
	state := g.Board.State()
	names := []string{g.Peers.Self}
	if g.Peers.Layout().Holds(g.Peers.Self, 0) { // for the stores that have since been drained
		names = slices.AppendSeq(names, maps.Keys(state.FormerStores()))
	}
	for _, name := range names {
		for _, address := range state.FormerAddresses(name) {
			remedy, serving := g.askAfter(name, address)
			if message := fmt.Sprintf("%s still runs at its former address, %s. %s", name, address, remedy); remedy != "" {
				if found.moved[name] = message; serving {
					found.serving[name] = message
				}
			}
		}
	}
}

// lookAtFormerStores keeps, in since, when each was first found running without having handed over. The first partition's replicas do it for all.
func (g *Giver) lookAtFormerStores(found formerAlarms, since map[string]time.Time) {
	state, running := g.Board.State(), map[string]bool{}
	for name, address := range state.FormerStores() {
		if state.HasHandedOver(name) || !g.Peers.Layout().Holds(g.Peers.Self, 0) {
			continue
		}
		remedy, serving := g.askAfter(name, address)
		if running[name] = remedy != ""; since[name].IsZero() { // it may be about to hear
			since[name] = time.Now()
		} else if serving {
			found.serving[name] = fmt.Sprintf("%s has left the map and still runs at %s. %s", name, address, remedy)
		} else if running[name] && time.Since(since[name]) > handOverPatience {
			g.Alarms.Raise(alarmNotHandedOver, name, "%s has left the map and still runs at %s, but has not handed over. Keep its disk, and read its log. %s", name, address, remedy)
		}
	}
	for name := range since {
		if !running[name] {
			g.Alarms.Clear(alarmNotHandedOver, name)
			delete(since, name)
		}
	}
}

// askAfter looks for another process that runs as a store at an address. It says what to
// do about that process, or nothing if there is none, and whether it may confirm or hold reports that will not come by themselves.
func (g *Giver) askAfter(name, address string) (remedy string, serving bool) {
	const tell = "Unless either is a copy, tell it with 'entente sync FOLDER --url' and its URL: it then hands over, and serves no more."
	switch reply, err := g.whoRuns(name, address); {
	case errors.Is(err, metadata.ErrKeyRetired):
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
