package peers

import (
	"container/list"
	"sync"
	"time"
)

// watchers are all who wait for one peer, and share a timer. An upload waits for every
// store at once, so a timer for each wait would keep a large network's stores busy looking.
type watchers struct {
	mu    sync.Mutex
	waits list.List // of *watcher
	timer *time.Timer
	next  time.Time // when that fires; zero if it is not set
}

type watcher struct {
	began  time.Time
	giveUp GiveUp
	quit   func(why error) // may be called more than once
}

// Watch calls quit when giveUp says that the peer is not worth waiting for, until Unwatch.
func (p *Peer) Watch(giveUp GiveUp, quit func(why error)) *list.Element {
	l, now, slack := &p.watchers, time.Now(), p.table.Slack()
	l.mu.Lock()
	defer l.mu.Unlock()
	p.lookAt(now.Add(firstLook + slack))
	return l.waits.PushBack(&watcher{now, giveUp, quit})
}

// Unwatch ends a Watch.
func (p *Peer) Unwatch(place *list.Element) {
	l := &p.watchers
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waits.Remove(place); l.waits.Len() == 0 && l.timer.Stop() {
		l.next = time.Time{}
	}
}

// lookAt sets the timer, unless it fires sooner. The caller holds the watchers' lock.
func (p *Peer) lookAt(t time.Time) {
	switch l := &p.watchers; {
	case l.timer == nil:
		l.timer, l.next = time.AfterFunc(time.Until(t), p.look), t
	case l.next.IsZero() || t.Before(l.next):
		l.timer.Reset(time.Until(t))
		l.next = t
	}
}

// look asks each watcher that has waited for long enough whether to give up. Once all have waited long, it looks seldom.
func (p *Peer) look() {
	const eagerLooks = 16
	l, now, slack := &p.watchers, time.Now(), p.table.Slack()
	var due []*watcher
	l.mu.Lock()
	l.next = time.Time{}
	for e := l.waits.Front(); e != nil; e = e.Next() {
		w := e.Value.(*watcher)
		if first := w.began.Add(firstLook + slack); first.After(now) {
			p.lookAt(first)
			break
		}
		due = append(due, w)
	}
	if len(due) > 0 {
		gap := lookEvery
		if now.Sub(due[len(due)-1].began) > eagerLooks*(lookEvery+slack) {
			gap *= 10
		}
		p.lookAt(now.Add(gap + slack))
	}
	l.mu.Unlock()
	if len(due) > 0 {
		p.Probe()
	}
	for _, w := range due {
		if w.giveUp(p) {
			w.quit(gaveUp(p.Name))
		}
	}
}
