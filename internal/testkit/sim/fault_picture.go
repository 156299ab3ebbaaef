package sim

import (
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/storage/picture"
)

// tinyRuns put the picture of a few hundred reports on the disk, and keep little of it in memory.
var tinyRuns = picture.Limits{CacheBytes: 4 << 10, RecentBytes: 1 << 10, SmallRun: 1, BusyClaims: 4, FewRecords: 4}

// summariseAlways has every backlog summarised, and its history wait. Stores take it up when they start.
func (w *world) summariseAlways(linger time.Duration) {
	w.summaries = summarysync.Limits{Always: true, Linger: linger}
}

// spoilRuns harms the picture's files on all of a network's stores as they run. The logs are whole, so it excuses nothing.
func spoilRuns(e episode) {
	for range 4 {
		for _, m := range e.network.allStores() {
			e.spoilFiles(m, picture.FilePrefix)
		}
		e.sleep(e.lasts / 4)
	}
}

// restartOnSpoiled is a restart before which a store's files of one kind are harmed.
func restartOnSpoiled(prefix string) func(episode) {
	return func(e episode) {
		e.store.stop(e.random.IntN(2) == 0)
		e.spoilFiles(e.store, prefix)
		e.revive()
	}
}

func (e episode) spoilFiles(m *machine, prefix string) {
	for range 1 + e.random.IntN(4) {
		if name := m.disk.Spoil(prefix); name != "" {
			e.note("spoil", "node", m.name, "file", name)
			e.history.count(func(t *tally) { t.FilesSpoiled++ })
		}
	}
}
