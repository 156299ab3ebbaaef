package pull

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
)

var (
	alarmImportStalled     = alarm.Declare("import_stalled", alarm.Page)
	alarmGatewaysUnreached = alarm.Declare("gateways_unreached", alarm.Ticket)
)

// These are spans of link time: time during which some gateway had a link to the partner.
const (
	// stallAfter is how long a partition stands still before the operator is told, and another
	// of the partner's stores is tried. The wait doubles with each that does no better.
	stallAfter = 30 * time.Second
	// asideFor is how long a store that gets nothing across leaves its imports to its peers.
	asideFor = time.Minute
)

// health is how an importer is getting on.
type health struct {
	linked   bool
	flipped  time.Time // when linked last changed
	examined time.Time
	linkTime time.Duration
	aside    time.Duration // the link time until which peers should import in this store's place
	whyAside string
	// unstorable means that it has long reached no majority for a partition that it leads. Its peers may, as when it alone cannot call.
	unstorable bool
	letDowns   int    // each has the next session begin with another gateway
	stall      string // where and why the backlog stands still, or empty
}

// progress is how one partition is getting on. Its times are link times.
type progress struct {
	told   time.Duration // when the partner last gave an import point
	untold error         // why it has given none since

	stuck   frontier.Span // has failed to come, and is still lacking
	stuckAt time.Duration
	why     error // nil if nothing is stuck

	shunned map[string]time.Time // when each of the partner's stores last let the partition down
	shunAt  time.Duration
	shuns   int

	unserved bool // the store that is watched has said that it cannot serve the partition
	tries    int  // stores that have been left for that reason since the last point
}

// choose returns the replica at the partner that has gone longest without fault, and of those the nearest.
func (pr *progress) choose(replicas []string, distance map[string]int) string {
	return slices.MinFunc(replicas, func(a, b string) int { return cmp.Or(pr.shunned[a].Compare(pr.shunned[b]), distance[a]-distance[b]) })
}

func (sh *share) shun() {
	if sh.shunned == nil {
		sh.shunned = map[string]time.Time{}
	}
	sh.shunned[sh.from], sh.unserved = time.Now(), false
}

// leaveIfUnserved shuns a store that cannot serve the partition. Each move opens two watches afresh, so if one
// store after another cannot, it waits ever longer at each. The store takes the partition up if it can meanwhile.
func (sh *share) leaveIfUnserved(linkTime time.Duration) {
	const firstWait, mostDoublings = 125 * time.Millisecond, 9
	if sh.unserved && linkTime-sh.shunAt >= firstWait<<min(sh.tries, mostDoublings) {
		sh.shun()
		sh.shunAt, sh.tries = linkTime, sh.tries+1
	}
}

// setBack notes that a span has failed to come. The caller holds im.mu.
func (im *importer) setBack(span frontier.Span, why error) {
	sh := &im.shares[span.Log.Partition]
	if sh.why == nil {
		sh.stuck, sh.stuckAt = span, im.linkTime
	}
	sh.why = why
}

// forgetUnowed ends the wait for a stuck span that the partner no longer offers, as after it has lost data. The caller holds im.mu.
func (im *importer) forgetUnowed(sh *share) {
	if sh.why != nil && sh.debt.newest.at != (watermark.Point{}) && sh.stuck.Log.Origin == im.partner &&
		!slices.ContainsFunc(sh.debt.lacking, func(owed frontier.Span) bool { return owed.Overlaps(sh.stuck) }) {
		sh.why = nil
	}
}

var (
	errUntold     = errors.New("the partner has sent no import point")
	errUnstorable = errors.New("too few of this network's replicas are up and can write")
)

// standstill returns for how long a partition has made no progress, and why.
func (im *importer) standstill(sh *share) (time.Duration, error) {
	if sh.why != nil && len(im.puller.Ledger.Lacks(sh.stuck)) == 0 {
		sh.why = nil
	}
	switch {
	case sh.from == "":
		return im.linkTime - sh.told, errUnstorable
	case sh.why != nil && sh.stuckAt < sh.told && !im.flying(sh.stuck, 1):
		return im.linkTime - sh.stuckAt, sh.why
	}
	return im.linkTime - sh.told, cmp.Or(sh.untold, errUntold)
}

// examine finds what stands still, and moves it to other stores at either end. The caller holds im.mu.
func (im *importer) examine() {
	const mostShuns = 6 // after which the wait stops doubling
	pl, now := im.puller, time.Now()
	if im.linked {
		// A store that was itself paused has not been trying.
		im.linkTime += min(now.Sub(im.examined), time.Second)
	}
	if linked := len(pl.Routes.Gateways(im.partner)) > 0; linked != im.linked || im.flipped.IsZero() {
		im.linked, im.flipped = linked, now
	}
	im.examined = now
	rate, trickles := im.scheduler.Trickle()
	var worst error
	shunned := false
	var watched, untold, stalled int
	im.unstorable = false
	for p := range im.shares {
		sh := &im.shares[p]
		if !sh.led {
			continue
		}
		still, why := im.standstill(sh)
		if trickles && len(sh.debt.lacking) > 0 && still < stallAfter {
			still, why = stallAfter, fmt.Errorf("only %.0f bytes a second come from %s", rate, sh.from)
		}
		if still >= stallAfter {
			stalled, worst = stalled+1, cmp.Or(worst, why)
		}
		if sh.from == "" {
			im.unstorable = im.unstorable || still >= stallAfter
			continue
		}
		if watched++; im.linkTime-sh.told >= asideFor {
			untold++
		}
		sh.leaveIfUnserved(im.linkTime)
		wait := stallAfter << min(sh.shuns, mostShuns)
		if still >= stallAfter && im.linkTime-sh.shunAt >= wait {
			sh.shun()
			sh.shunAt, sh.shuns, shunned = im.linkTime, sh.shuns+1, true
		} else if still < stallAfter && im.linkTime-sh.shunAt >= 2*wait {
			sh.shuns = 0
		}
	}
	if shunned {
		im.letDowns++
	}
	im.stall = ""
	if stalled > 0 {
		im.stall = fmt.Sprintf("%s gets no further with %d partitions of %s: %.300q", pl.name, stalled, im.partner, worst)
	}
	if stalled > 0 && (trickles || untold == watched && watched > 0) {
		im.aside, im.whyAside = im.linkTime+asideFor, im.stall
	}
	if im.stall == "" && watched == 0 && im.linkTime < im.aside {
		im.stall = im.whyAside + "; it has left them to its peers for now"
	}
}

// watchImports raises an alarm for as long as a backlog stands still.
func (pl *Puller) watchImports() {
	watch := func(kind alarm.Kind, message func(*importer) string) {
		pl.Alarms.Watch(kind, func() map[string]string {
			raised := map[string]string{}
			pl.importers.Range(func(partner, im any) bool {
				if text := message(im.(*importer)); text != "" {
					raised["partner "+partner.(string)] = text
				}
				return true
			})
			return raised
		})
	}
	watch(alarmImportStalled, func(im *importer) string {
		if stall := im.report().Stall; stall != "" {
			return stall + ". Run `entente link test`, and check the stores that this names."
		}
		return pl.relayedStall(im.partner)
	})
	watch(alarmGatewaysUnreached, func(im *importer) string {
		if peer := im.linkedPeer(); peer != "" {
			return fmt.Sprintf("%s reaches no gateway that has a link to %s, though %s does. Its peers import in its place. Check its route to the gateways.", pl.name, im.partner, peer)
		}
		return ""
	})
}
