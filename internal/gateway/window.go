package gateway

import (
	"slices"
	"time"
)

const (
	// A window is in bytes. At lastWindow the link has shown itself fast, and needs none.
	leastWindow, firstWindow, lastWindow = 8 << 10, 32 << 10, 512 << 10
	// deepQueue is the wait of a sounding that halves the window.
	deepQueue = 1500 * time.Millisecond
)

// A window bounds the backlog that has been sent on a long link, and that no sounding has yet
// followed across. A rate cannot do that: before its first echo came back, a
// thin link would have been given minutes of work, with every other call behind it.
type window struct {
	size   int // 0 for no bound
	pieces []piece
}

type piece struct {
	sent  time.Time
	bytes int
}

func (w *window) add(sent time.Time, bytes int) {
	if w.size > 0 {
		w.pieces = append(w.pieces, piece{sent, bytes})
	}
}

// full reports whether an answer must wait. A young one has twice the room, so that a short one seldom does.
func (w *window) full(young bool) bool {
	bytes := 0
	for _, p := range w.pieces {
		bytes += p.bytes
	}
	if young {
		bytes /= 2
	}
	return w.size > 0 && bytes >= w.size
}

// confirm takes the echo of a sounding, which waited so long in the link's queues.
func (w *window) confirm(sounded time.Time, queue time.Duration) {
	bytes := 0
	w.pieces = slices.DeleteFunc(w.pieces, func(p piece) bool {
		crossed := !p.sent.After(sounded)
		if crossed {
			bytes += p.bytes
		}
		return crossed
	})
	switch {
	case bytes == 0:
	case queue > deepQueue:
		w.size = max(w.size/2, leastWindow)
	case queue < longQueue:
		if w.size += 2 * bytes; w.size >= lastWindow {
			*w = window{}
		}
	}
}
