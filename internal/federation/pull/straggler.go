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
	// A put is overdue once it has taken stragglerWait, and stragglerFactor times as long as the same blocks took both its importer and another replica.
	// The first alone is true of all when all are busy, and the second of a distant replica.
	stragglerFactor, stragglerWait = 4, time.Second
	// stragglerLasts is how long one stays so after the last sign.
	stragglerLasts = 30 * time.Second
	// paceMemory is the time over which what a replica has stored is forgotten.
	paceMemory = 4 * time.Second
)

// Stragglers times the replicas to which a store gives imported blocks. Its zero value is ready for concurrent use.
type Stragglers struct {
	mu       sync.Mutex
	replicas map[string]*pace
	looked   time.Time
}

// A Put is the giving of the same blocks to some replicas.
type Put struct {
	all     *Stragglers
	records int
	began   time.Time
	own     time.Duration // what they took the importer
	allowed time.Duration // zero until some replica has stored them
}

// A pace is how one replica gets on.
type pace struct {
	pending []*Put
	counted time.Time
	stored  float64 // records, which fade over paceMemory
	until   time.Time
}

func (p *pace) fade() {
	p.stored *= math.Exp(-time.Since(p.counted).Seconds() / paceMemory.Seconds())
	p.counted = time.Now()
}

// isBehind reports whether more is overdue than it has lately stored, by a good part of all that it has in hand.
// A sound replica may take its puts in another order than its peers, but then it has stored others.
func (p *pace) isBehind() bool {
	var all, overdue float64
	for _, put := range p.pending {
		if all += float64(put.records); put.allowed > 0 && time.Since(put.began) > put.allowed {
			overdue += float64(put.records)
		}
	}
	p.fade()
	return overdue > p.stored+all/stragglerFactor
}

func (p *pace) straggles() bool { return time.Now().Before(p.until) }

// Begin starts a put of some records, which have taken the importer so long.
func (s *Stragglers) Begin(records int, took time.Duration) *Put {
	return &Put{all: s, records: records, began: time.Now(), own: took}
}

// Time notes that a replica is being given the blocks. Call done once it has answered.
func (put *Put) Time(replica string) (done func(stored bool)) {
	s := put.all
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas == nil {
		s.replicas = map[string]*pace{}
	}
	if s.replicas[replica] == nil {
		s.replicas[replica] = new(pace)
	}
	p := s.replicas[replica]
	p.pending = append(p.pending, put)
	return func(stored bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.pending = slices.DeleteFunc(p.pending, func(other *Put) bool { return other == put }); !stored {
			return
		}
		p.fade()
		if p.stored += float64(put.records); put.allowed == 0 {
			put.allowed = max(stragglerWait, stragglerFactor*max(put.own, time.Since(put.began)))
		}
	}
}

// look finds the stragglers, a few times a second. The caller holds s.mu.
func (s *Stragglers) look() {
	if time.Since(s.looked) < stragglerWait/10 {
		return
	}
	s.looked = time.Now()
	for _, p := range s.replicas {
		if p.isBehind() {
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
