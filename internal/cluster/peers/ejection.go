package peers

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// An upload waits for the slowest of its writers. So a writer that is far slower
// than the others is ejected, or passed over, for a while: records that have not yet been sent
// to it go to the next replica. Those that have are left with it, so none is doubled.
const (
	ejectionTime = 5 * time.Second // after the last sign of slowness
	checkEvery   = time.Second     // of a writer that is passed over
	lagMargin    = 50 * time.Millisecond
	// lagLasts is longer than a hiccup. Each change of writer spreads a partition over more logs, which a merge pays for.
	lagLasts = time.Second
	// Among few stores, the next writer takes a large share, and must search its logs for the first copy of each retry. That makes
	// it slow in turn. So a writer has to be slow for this much longer there. See journal/saving-the-real-storm.md.
	amongFew = 3 * time.Second
	// A store that is short of processor time seems well while it is spared. So one that is slow
	// again within relapse of an ejection's end is passed over at once, and for four times as long.
	relapse, longestEjection = 15 * time.Second, 80 * time.Second
	// Of a large network's writers, a store passes over at most one in so many of those that it calls. Their work goes to the
	// others, and the median to the quicker, so each would otherwise have more passed over, until nearly all were.
	ejectedShare = 8
)

// A speed is what a store knows of one writer's speed.
type speed struct {
	writes Timing

	mu        sync.Mutex
	slow      bool      // the last call
	ended     time.Time // likewise
	slowSince time.Time
	until     time.Time
	lasts     time.Duration // after the last sign of slowness
	took      time.Duration // at that sign
	checked   time.Time
	checking  bool
	told      time.Time // when the peer last said that it passes over this store
}

// speeds is what a store knows of the writers as a whole.
type speeds struct {
	mu         sync.Mutex
	at         time.Time
	usual      time.Duration // of the median writer; zero if too few are known
	passedOver bool          // this store, by many
	timed      int           // writers

	ejecting sync.Mutex // guards ejected
	ejected  []*speed   // in a large network, those that may still be
}

func (t *Table) compareWriters() (usual time.Duration, passedOver bool) {
	fresh := 100*time.Millisecond + 2*t.Slack() // it looks at every store
	sp := &t.speeds
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if time.Since(sp.at) > fresh {
		var means []time.Duration
		stores, telling := t.Layout().Now.Stores, 0
		for _, node := range stores {
			l := &t.Get(node.Name).speed
			if mean := l.writes.Recent(); mean > 0 {
				means = append(means, mean)
			}
			l.mu.Lock()
			if time.Since(l.told) < 3*checkEvery {
				telling++
			}
			l.mu.Unlock()
		}
		slices.Sort(means)
		// About as many time this store's uploads as it times others'. That is more than its row once stores go round a
		// forwarder. If a quarter of a row were still enough, each that was passed over would have more passed over.
		senders := max(cmp.Or(GridSide(len(stores)), len(stores)), len(means))
		sp.at, sp.usual, sp.passedOver = time.Now(), 0, telling >= max(2, senders/4)
		if sp.timed = len(means); len(means) >= 2 {
			sp.usual = means[(len(means)-1)/2]
		}
	}
	return sp.usual, sp.passedOver
}

// PassedOver reports whether many of this store's peers find it far slower than the rest.
func (t *Table) PassedOver() bool {
	_, passedOver := t.compareWriters()
	return passedOver
}

// TimeWrite times one call to the writer, which need not end to count against it.
func (p *Peer) TimeWrite() (done func(ok bool)) {
	start, times, lasts := time.Now(), time.Duration(2), p.speed.patience()
	// Among few writers the median is a poor yardstick, and a change splits the logs of many partitions.
	if len(p.table.Layout().Now.Stores) <= FewStores {
		times, lasts = 5, lasts+amongFew
	}
	slow := func(took time.Duration) bool {
		usual, _ := p.table.compareWriters()
		return usual > 0 && took > times*usual+lagMargin
	}
	usual, _ := p.table.compareWriters()
	late := time.AfterFunc(max(lasts, 2*lagMargin)+4*usual, func() {
		if took := time.Since(start); slow(took) {
			p.passOver(took)
		}
	})
	return func(ok bool) {
		if late.Stop(); !ok {
			return
		}
		took := time.Since(start)
		p.speed.writes.add(took)
		if wasSlow := slow(took); p.speed.slowFor(wasSlow) >= lasts && wasSlow {
			p.passOver(took)
		}
	}
}

// patience returns how long the writer has to be slow.
func (l *speed) patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.until) < relapse {
		return 0
	}
	return lagLasts
}

// slowFor notes the end of a call, and returns for how long all have been slow.
func (l *speed) slowFor(slow bool) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !l.slow || now.Sub(l.ended) > ejectionTime {
		l.slowSince = now
	}
	if l.slow, l.ended = slow, now; !slow {
		return 0
	}
	return now.Sub(l.slowSince)
}

// passOver ejects a writer that took so long, unless enough slower ones have been.
func (p *Peer) passOver(took time.Duration) {
	sp := &p.table.speeds
	sp.ejecting.Lock()
	ejected := GridSide(len(p.table.Layout().Now.Stores)) == 0 || sp.makeRoom(&p.speed, took)
	if ejected {
		p.speed.eject(took)
	}
	if sp.ejecting.Unlock(); ejected {
		p.table.Ejected(p)
	}
}

// makeRoom finds a writer a place among the ejected, if need be that of one which is far less slow.
func (sp *speeds) makeRoom(l *speed, took time.Duration) bool {
	if sp.ejected = slices.DeleteFunc(sp.ejected, func(other *speed) bool { return other.lag() == 0 }); slices.Contains(sp.ejected, l) {
		return true
	}
	sp.mu.Lock()
	places := max(2, (sp.timed+len(sp.ejected))/ejectedShare)
	sp.mu.Unlock()
	if len(sp.ejected) < places {
		sp.ejected = append(sp.ejected, l)
		return true
	}
	least := slices.MinFunc(sp.ejected, func(a, b *speed) int { return cmp.Compare(a.lag(), b.lag()) })
	if took < 2*least.lag() {
		return false
	}
	least.mu.Lock()
	defer least.mu.Unlock()
	least.until, sp.ejected[slices.Index(sp.ejected, least)] = time.Time{}, l
	return true
}

// lag returns how long the writer took, while it is ejected, and otherwise zero.
func (l *speed) lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		return 0
	}
	return l.took
}

func (l *speed) eject(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if since := time.Since(l.until); since >= relapse {
		l.lasts = ejectionTime
	} else if since > 0 {
		l.lasts = min(4*l.lasts, longestEjection)
	}
	l.until, l.took = time.Now().Add(l.lasts), took
}

// Lagging reports whether new records should go to another writer. While they
// do, it checks on this one with calls that no upload waits for.
func (p *Peer) Lagging() bool {
	if p.Self() && p.table.PassedOver() {
		return true
	}
	l := &p.speed
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		return false
	}
	if !p.Self() && !l.checking && time.Since(l.checked) > checkEvery {
		l.checking, l.checked = true, time.Now()
		go p.checkLag()
	}
	return true
}

// callLag tells a store that it is being passed over, and asks how long its appends take.
const callLag rpc.Method[struct{}, time.Duration] = "store/lag"

func (p *Peer) checkLag() {
	ctx, cancel := context.WithTimeout(p.table.Context, ejectionTime/2)
	defer cancel()
	start := time.Now()
	appends, err := callLag.Call(ctx, p.Endpoint(), struct{}{})
	if usual, _ := p.table.compareWriters(); ctx.Err() != nil || err == nil && time.Since(start)+appends > usual+lagMargin {
		p.passOver(time.Since(start) + appends)
	}
	p.speed.mu.Lock()
	defer p.speed.mu.Unlock()
	p.speed.checking = false
}

func (t *Table) serveLag(ctx context.Context, _ struct{}) (time.Duration, error) {
	l := &t.Get(rpc.Caller(ctx).Node).speed
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told = time.Now()
	return t.Appends.Recent(), nil
}
