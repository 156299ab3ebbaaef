package peers

import (
	"container/list"
	"sync"
	"time"
)

// watchers are some who wait for one peer, and share a timer. An upload waits for every
// store at once, so a timer for each wait would keep a large network's stores busy looking.
type watchers struct {
	peer *Peer
	bulk bool

	mu    sync.Mutex
	waits list.List // of *watcher
	timer *time.Timer
	next  time.Time // when that fires; zero if it is not set
}

type watcher struct {
	among  *watchers
	began  time.Time
	giveUp GiveUp
	quit   func(why error) // may be called more than once
}

// Watch calls quit when giveUp says that the peer is not worth waiting for, until Unwatch.
func (p *Peer) Watch(giveUp GiveUp, quit func(why error)) *list.Element {
	return p.prompt.add(giveUp, quit)
}

// WatchBulk is Watch for an upload, which waits for most stores at once, and may be queued for the
// WriteInterval before it is sent. It looks less often in a large network, and slows no other watch.
func (p *Peer) WatchBulk(giveUp GiveUp, quit func(why error)) *list.Element {
	return p.bulk.add(giveUp, quit)
}

// Unwatch ends a watch.
func (p *Peer) Unwatch(place *list.Element) {
	l := place.Value.(*watcher).among
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waits.Remove(place); l.waits.Len() > 0 {
		return
	}
	if !l.bulk {
		p.table.awaited.Add(-1)
	}
	if l.timer.Stop() {
		l.next = time.Time{}
	}
}

func (l *watchers) add(giveUp GiveUp, quit func(why error)) *list.Element {
	now, slack := time.Now(), l.slack()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waits.Len() == 0 && !l.bulk {
		l.peer.table.awaited.Add(1)
	}
	l.lookAt(now.Add(firstLook + slack))
	return l.waits.PushBack(&watcher{l, now, giveUp, quit})
}

func (l *watchers) slack() time.Duration {
	if l.bulk {
		return l.peer.table.Slack()
	}
	return l.peer.table.slackNow()
}

// lookAt sets the timer, unless it fires sooner. The caller holds the lock.
func (l *watchers) lookAt(t time.Time) {
	switch {
	case l.timer == nil:
		l.timer, l.next = time.AfterFunc(time.Until(t), l.look), t
	case l.next.IsZero() || t.Before(l.next):
		l.timer.Reset(time.Until(t))
		l.next = t
	}
}

// look asks each watcher that has waited for long enough whether to give up. Once all have waited long, it looks seldom.
func (l *watchers) look() {
	const eagerLooks = 16
	p, now, slack := l.peer, time.Now(), l.slack()
	var due []*watcher
	l.mu.Lock()
	l.next = time.Time{}
	for e := l.waits.Front(); e != nil; e = e.Next() {
		w := e.Value.(*watcher)
		if first := w.began.Add(firstLook + slack); first.After(now) {
			l.lookAt(first)
			break
		}
		due = append(due, w)
	}
	if len(due) > 0 {
		gap := lookEvery
		if now.Sub(due[len(due)-1].began) > eagerLooks*(lookEvery+slack) {
			gap *= 10
		}
		l.lookAt(now.Add(gap + slack))
	}
	l.mu.Unlock()
	if len(due) > 0 && l.bulk {
		p.probe(slack, p.table.WriteInterval(p)) // a peer is not quiet for want of being called
	} else if len(due) > 0 {
		p.probe(slack, 0)
	}
	for _, w := range due {
		if w.giveUp(p) {
			w.quit(gaveUp(p.Name))
		}
	}
}
