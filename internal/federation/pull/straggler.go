package pull

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// A replica that stores imports far more slowly than the others would set the pace of a merge twice over: by the partitions that it
// imports, and by the memory that each other importer holds for it. So those treat it much as a dead one. They import in its place, and give it
// blocks only while it is idle, or while a majority needs it. It repairs itself at its own pace.
// One that is slow only in fetching loses only its imports. See journal/stragglers.md.

const (
	// A straggler takes stragglerFactor times the median's time for each record, and has kept some blocks for stragglerWait.
	// The first alone is true of a distant replica, and the second of whichever is a little the slowest when all are busy.
	stragglerFactor, stragglerWait = 4, time.Second
	// stragglerLasts is how long one stays so after the last sign.
	stragglerLasts = 30 * time.Second
	// paceMemory is the time over which a replica's pace is averaged.
	paceMemory = 4 * time.Second
)

// Stragglers times the replicas to which a store gives imported blocks. Its zero value is ready for concurrent use.
type Stragglers struct {
	mu       sync.Mutex
	replicas map[string]*pace
	looked   time.Time
}

// A pace is how one replica gets on. Its sums fade, over paceMemory.
type pace struct {
	pending []*time.Time // when each put that is under way began, oldest first
	counted time.Time
	seconds float64 // with any put under way
	records float64 // that it has stored
	until   time.Time
}

func (p *pace) count() {
	since := time.Since(p.counted).Seconds()
	kept := math.Exp(-since / paceMemory.Seconds())
	if p.counted, p.seconds, p.records = time.Now(), p.seconds*kept, p.records*kept; len(p.pending) > 0 {
		p.seconds += (1 - kept) * paceMemory.Seconds()
	}
}

// cost returns the seconds that a record takes.
func (p *pace) cost() float64 { return p.seconds / max(p.records, 1) }

func (p *pace) straggles() bool { return time.Now().Before(p.until) }

// Time notes that a replica is being given some records. Call done once it has answered.
func (s *Stragglers) Time(replica string, records int) (done func(stored bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas == nil {
		s.replicas = map[string]*pace{}
	}
	if s.replicas[replica] == nil {
		s.replicas[replica] = new(pace)
	}
	p, began := s.replicas[replica], new(time.Now())
	p.count()
	p.pending = append(p.pending, began)
	return func(stored bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		p.count()
		if p.pending = slices.DeleteFunc(p.pending, func(other *time.Time) bool { return other == began }); stored {
			p.records += float64(records)
		}
	}
}

// look compares the replicas, a few times a second. The caller holds s.mu.
func (s *Stragglers) look() {
	if time.Since(s.looked) < stragglerWait/10 {
		return
	}
	s.looked = time.Now()
	var costs []float64
	for _, p := range s.replicas {
		if p.count(); p.records >= 1 {
			costs = append(costs, p.cost())
		}
	}
	if slices.Sort(costs); len(costs) == 0 {
		return
	}
	usual := costs[(len(costs)-1)/2]
	for _, p := range s.replicas {
		if len(p.pending) > 0 && p.cost() > stragglerFactor*usual && (p.straggles() || time.Since(*p.pending[0]) > stragglerWait) {
			p.until = time.Now().Add(stragglerLasts)
		}
	}
}

// Swamped reports whether a replica is a straggler, and is still at work on some blocks.
func (s *Stragglers) Swamped(replica string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.look()
	p := s.replicas[replica]
	return p != nil && p.straggles() && len(p.pending) > 0
}

// names returns the stragglers, in order.
func (s *Stragglers) names() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.look()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.replicas)), func(name string) bool { return !s.replicas[name].straggles() })
}

// crawl returns a Report's Crawl. A store that has no room for more blocks is held up by their storing, which would hold up another too. The caller holds im.mu.
func (im *importer) crawl() float64 {
	rate, _ := im.scheduler.Lately()
	if im.scheduler.TimeLeft() <= longBacklog || !im.room.TryAcquire(1) {
		return 0
	}
	im.room.Release(1)
	return rate
}

// outrun has a store that has fetched its own share find the peers that fetch theirs far more slowly, as over a bad path
// to the gateways or from a slow store of the partner's. If the links were the limit, those would now have them to themselves. The caller holds im.mu.
func (im *importer) outrun() {
	maps.DeleteFunc(im.outruns, func(_ string, at time.Time) bool { return time.Since(at) > stragglerLasts })
	rate, known := im.scheduler.Lately()
	if !known || im.scheduler.TimeLeft() > outOfWork {
		return
	}
	im.peers.Range(func(name, v any) bool {
		if h := v.(hearsay); h.Crawl > 0 && stragglerFactor*h.Crawl < rate && time.Since(h.at) < longBacklog {
			im.outruns[name.(string)] = time.Now()
		}
		return true
	})
}

// foundSlow returns the peers that this store finds slow, in storing or in fetching. The caller holds im.mu.
func (im *importer) foundSlow() []string {
	return slices.AppendSeq(im.puller.Stragglers.names(), maps.Keys(im.outruns))
}

// stragglers returns the stores that should leave their imports to others: those that this one finds slow, and those that know that a peer does.
// So none stops importing unless all its peers hear of that. The caller holds im.mu.
func (im *importer) stragglers() []string {
	pl, names := im.puller, im.foundSlow()
	im.peers.Range(func(name, v any) bool {
		if h := v.(hearsay); time.Since(h.at) < hearsayLasts && !pl.Peers.Get(name.(string)).Dead() {
			if h.Straggles {
				names = append(names, name.(string))
			}
			if slices.Contains(h.Stragglers, pl.name) {
				names = append(names, pl.name)
			}
		}
		return true
	})
	return names
}
