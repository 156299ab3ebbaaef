package logstore

import "sync"

// A grace lets one goroutine wait out everyone who entered before some moment,
// while later arrivals carry on.
type grace struct {
	mu     sync.Mutex
	inside *sync.WaitGroup
}

func (g *grace) enter() (leave func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.inside == nil {
		g.inside = new(sync.WaitGroup)
	}
	g.inside.Add(1)
	return g.inside.Done
}

func (g *grace) wait() {
	g.mu.Lock()
	inside := g.inside
	g.inside = nil
	g.mu.Unlock()
	if inside != nil {
		inside.Wait()
	}
}
