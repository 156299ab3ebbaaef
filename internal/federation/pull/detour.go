package pull

import (
	"time"

	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/model/record"
)

// A network's records are taken from a third party at once if its own link would take long to bring them, and the third party's has little
// else to bring. Both links then work, and claims keep them apart. What the slow one still has under way at the end is fetched twice.

const (
	// longBacklog is how long a link's backlog must take for another link to help.
	longBacklog = 3 * time.Second
	// outOfWork is how long a link must have been idle for all that is left to be another's.
	outOfWork = 500 * time.Millisecond
)

// detours is an importer's part in that.
type detours struct {
	detoured map[string]bool // the third networks of which the queue may have wants that wait for their own links
	busy     time.Time       // when it last had a flight
}

// helps reports whether an origin's own link is slow, and this one is not.
func (im *importer) helps(origin string) bool {
	direct, known := im.puller.importers.Load(origin)
	return known && direct.(*importer).overburdened.Load() && !im.overburdened.Load()
}

// overtakes reports whether an origin's records are worth fetching here though its own link has claimed them. The caller holds im.mu.
func (im *importer) overtakes(origin string) bool {
	return len(im.flights) == 0 && time.Since(im.busy) > outOfWork && im.helps(origin)
}

// tendDetours lets this link help the slow ones, or profit by their help. The caller holds im.mu.
func (im *importer) tendDetours() {
	if len(im.flights) > 0 {
		im.busy = time.Now()
	}
	slow := len(im.puller.Board.State().Others()) > 1 && im.scheduler.TimeLeft() > longBacklog
	if im.overburdened.Swap(slow) {
		im.recall(im.scheduler.Spare(func(f *schedule.Flight) bool {
			return f.Job[0].Kind == schedule.Records && len(im.puller.Ledger.Lacks(f.Job.Spans()...)) == 0
		}))
		im.advance(record.PartitionsWhere(func(p record.Partition) bool { return len(im.shares[p].debt.lacking) > 0 }))
	}
	for origin := range im.detoured {
		if im.helps(origin) {
			delete(im.detoured, origin)
			im.scheduler.Release(time.Now(), func(w schedule.Want) bool { return w.Span.Log.Origin == origin && w.Refusals+w.Mishaps == 0 })
		}
	}
}
