package main

import "context"

// A leaderless node appends any write to its own log and copies it to the
// others. It is the write path of package store and nothing else: no repair.
type leaderless struct {
	*node
	copies map[*write]int
}

type (
	copyOf struct {
		*write
		from int
	}
	holds struct{ *write }
)

func newLeaderless(_ context.Context, n *node) protocol { return &leaderless{n, map[*write]int{}} }

func (l *leaderless) handle(message any) {
	switch m := message.(type) {
	case *write:
		l.copies[m] = 0
		l.disk <- job{m.rows, func() { l.handle(holds{m}) }}
		for peer := range nodes {
			if peer != l.index {
				l.cluster.send(peer, copyOf{m, l.index})
			}
		}
	case copyOf:
		l.disk <- job{m.rows, func() { l.cluster.send(m.from, holds{m.write}) }}
	case holds:
		if n, waiting := l.copies[m.write]; waiting && n+1 > nodes/2 {
			delete(l.copies, m.write)
			m.saved <- l.index
		} else if waiting {
			l.copies[m.write]++
		}
	}
}

func (l *leaderless) flush() {}
