package sites

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/platform/host"
)

// A gateway forgets a partner's second site when it restarts, and says nothing while it is down. So the stores remember, and tell each other.

// secondSiteDialsWithin is longer than two sites take to find a gateway that has come back.
const secondSiteDialsWithin = time.Minute

// A sighting is a gateway's word that it refuses a second site of a network.
type sighting struct {
	origin, gateway string
	site            uint64 // the network's latest at the time
}

// key is the sighting's among the site notes. No name has a space.
func (seen sighting) key() string {
	if seen.site == 0 {
		return seen.origin + " at " + seen.gateway
	}
	return fmt.Sprintf("%s at %s #%d", seen.origin, seen.gateway, seen.site)
}

func sightingOf(key string) (seen sighting, ok bool) {
	key, site, _ := strings.Cut(key, " #")
	seen.site, _ = strconv.ParseUint(site, 10, 64) // there is none for site 0
	seen.origin, seen.gateway, ok = strings.Cut(key, " at ")
	return seen, ok
}

// runSightings keeps each until its gateway has had a link for a while without it or has left the map, or a takeover has followed.
func (t *Tracker) runSightings(ctx context.Context) {
	for {
		changed := t.Routes.Changed()
		for _, origin := range t.Board.State().Others() {
			for _, gateway := range t.Routes.Refusing(origin) {
				t.sighted.Store(sighting{origin, gateway, t.Board.State().Site(origin)}, time.Now())
			}
		}
		for seen, at := range t.sighted.Range {
			t.reviewSighting(seen.(sighting), at.(time.Time))
		}
		if !host.Pause(ctx, time.Second, changed) {
			return
		}
	}
}

// Sightings returns the keys of those that this store remembers, for a peer to Hear.
func (t *Tracker) Sightings() (keys []string) {
	for seen := range t.sighted.Range {
		keys = append(keys, seen.(sighting).key())
	}
	return keys
}

// Hear takes only those that stand, or stores would hand one back and forth for ever.
func (t *Tracker) Hear(keys []string) {
	for _, key := range keys {
		if seen, ok := sightingOf(key); ok && t.sightingStands(seen) {
			t.sighted.Store(seen, time.Now())
		}
	}
}

func (t *Tracker) sightingStands(seen sighting) bool {
	_, named := peers.LayoutOf(t.Board.State().MapsInUse()).Now.Node(seen.gateway)
	// In a cut, a site that still runs dials no more than one that is switched off.
	cut := len(t.Routes.Gateways(seen.origin)) == 0 && t.Board.State().Site(seen.origin) == seen.site && !t.Board.State().HasLeft(seen.origin)
	return named && t.Board.State().EverMember(seen.origin) && (cut || !slices.Contains(t.Routes.NotRefusing(seen.origin), seen.gateway))
}

func (t *Tracker) reviewSighting(seen sighting, at time.Time) {
	stands := t.sightingStands(seen)
	held := stands || time.Since(at) < secondSiteDialsWithin
	if t.Notes.NoteSite(seen.key(), standing.SiteNote{Held: held}); stands {
		t.sighted.Store(seen, time.Now())
	} else if !held {
		t.sighted.Delete(seen)
	}
	if stands && !slices.Contains(t.Routes.Refusing(seen.origin), seen.gateway) {
		t.Alarms.Raise(route.AlarmCopied, seen.key(), "%s was refusing a second site of %s when it last had a link, so that network's import point stands still. "+
			"Start the gateway, or drain it. If the link is cut, have that network's operator take over at the real site, and send a drive.", seen.gateway, seen.origin)
	} else {
		t.Alarms.Clear(route.AlarmCopied, seen.key())
	}
}

func (t *Tracker) hasSecondSite(origin string) bool {
	if len(t.Routes.Refusing(origin)) > 0 {
		return true
	}
	for seen := range t.sighted.Range {
		if seen.(sighting).origin == origin {
			return true
		}
	}
	return false
}
