// Package sites notices when another network may be running at two sites, neither of which can vouch for what the other has saved.
// Its import points stand still meanwhile. There are two signs.
//
//  1. The network goes back to an earlier map.
//  2. A home gateway refuses a second site of it.
//
// A sign outlasts a restart of the store, and the second also one of the gateway. Each ends only after long enough for two sites to show themselves again.
package sites

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/platform/alarm"
)

// Notes outlast a restart. It is a *standing.Standing.
type Notes interface {
	SiteNotes() map[string]standing.SiteNote
	NoteSite(key string, note standing.SiteNote)
}

// Routes is what the gateways say. It is a *route.Table.
type Routes interface {
	Changed() <-chan struct{}
	Gateways(network string) []string
	Refusing(network string) []string
	NotRefusing(network string) []string
}

// A Board holds the documents. It is a *gossip.Board.
type Board interface {
	Changed() <-chan struct{}
	State() *metadata.State
}

// A Tracker is what one store knows of other networks' sites. It is safe for concurrent use.
type Tracker struct {
	Board  Board
	Routes Routes
	Notes  Notes
	Alarms *alarm.Set

	wentBack sync.Map // origin -> setback
	sighted  sync.Map // sighting -> when it last stood
}

// Run follows the maps and the gateways until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { t.runTwoSites(ctx) })
	t.runSightings(ctx)
	wg.Wait()
}

// Load takes up the notes from before a restart.
func (t *Tracker) Load() {
	for key, note := range t.Notes.SiteNotes() {
		if seen, ok := sightingOf(key); ok && note.Held {
			t.sighted.Store(seen, time.Now())
		} else if m := t.Board.State().Map(key); note.Held || m != nil && m.ID < note.Map {
			t.wentBack.Store(key, setback{at: time.Now()})
		}
	}
}
