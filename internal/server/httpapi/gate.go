package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/admission"
)

const (
	// The window is how many bytes of uploads are worked on at once. It is as large as
	// still lets one be saved within slowSave. A fixed one would starve a large
	// machine or drown a small one, whose timeouts and retries then feed on each other.
	minWindow, firstWindow, maxWindow = 128 << 10, 512 << 10, 32 << 20
	slowSave                          = 300 * time.Millisecond
	// mostStretch bounds the floor in a large network, whose stores may be slow all the same.
	mostStretch = 2
	// perByte is added to slowSave for each byte of the upload.
	perByte = 300 * time.Nanosecond
)

// A gate admits only as many uploads at once as the store can work on. Past that it turns
// them away before they are parsed, so that a crowd of devices gets the store's full rate between them.
type gate struct {
	*admission.Pool
	widest   int64
	spare    int64        // added to minWindow, unless judging needs a rest
	stretch  atomic.Int64 // of minWindow and slowSave
	narrowed time.Time    // when the window last shrank; the pool guards it
}

func newGate(widest int64) *gate {
	g := &gate{Pool: admission.New(firstWindow), widest: widest}
	g.fit(1)
	return g
}

// forCores keeps a store with many cores from standing idle while a few large uploads wait for their writers.
func (g *gate) forCores(cores int64) *gate {
	g.spare = min(max(cores/2-1, 0)*minWindow, firstWindow-minWindow)
	return g
}

// fit suits the gate to a network of so many stores. The window is shared out
// between them all, and calls that carry only a few observations cost more than they move.
func (g *gate) fit(stores int) { g.stretch.Store(int64(1 + stores/12)) }

// enter waits for room for a source's upload. Its leaving narrows the window by a third, once for
// each round of slow uploads, and widens it by a quarter for each round of quick ones that others were waiting on.
// While judging needs a rest, an upload counts as slow, and keeps its room for that long after its sender has been answered.
func (g *gate) enter(ctx context.Context, source string, bytes int64, needsRest func() time.Duration) (leave func(), _ error) {
	pass, err := g.Enter(ctx, source, bytes)
	if err != nil {
		return nil, err
	}
	return func() {
		stretch, rest := g.stretch.Load(), needsRest()
		if rest > 0 {
			defer time.AfterFunc(rest, pass.Leave)
		} else {
			defer pass.Leave()
		}
		g.Resize(func(window int64, crowded bool) int64 {
			switch slow := rest > 0 || time.Since(pass.Admitted) > slowSave*time.Duration(stretch)+time.Duration(bytes)*perByte; {
			case slow && !pass.Admitted.Before(g.narrowed):
				g.narrowed = time.Now()
				least := minWindow * min(stretch, mostStretch)
				if rest == 0 {
					least = max(least, min(minWindow+g.spare, window))
				}
				return max(window*2/3, least)
			case !slow && crowded:
				return min(window+bytes/4, g.widest)
			default:
				return window
			}
		})
	}, nil
}
