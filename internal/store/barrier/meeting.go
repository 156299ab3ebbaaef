package barrier

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// meetingGap spaces the barrier's calls to one peer during a merge, so that each
// serves several reads and leaves the processor to the merge.
const meetingGap = 8 * time.Millisecond

// meetings gathers the barriers that wait for one peer into few calls.
type meetings struct {
	calls chan struct{} // in flight; more would each cost a handshake

	mu       sync.Mutex
	next     *meeting
	began    time.Time // the last one
	fetching map[record.Partition]chan struct{}
}

// turnToFetch returns what a barrier holds while it fetches some of a partition from the peer.
func (all *meetings) turnToFetch(p record.Partition) chan struct{} {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.fetching == nil {
		all.fetching = map[record.Partition]chan struct{}{}
	}
	if all.fetching[p] == nil {
		all.fetching[p] = make(chan struct{}, 1)
	}
	return all.fetching[p]
}

// A meeting is one comparison of logs, which begins after all who share it have asked.
type meeting struct {
	parts [record.Partitions]bool
	done  chan struct{}
	reply Comparison
	err   error
}

// compare returns a comparison with the peer that began after this call, and
// that covers at least the partitions. Others may be reading the same reply.
func (p *peer) compare(ctx context.Context, parts []record.Partition) (*meeting, error) {
	for {
		m, first := p.meetings.join(parts)
		if first {
			p.hold(ctx, m)
			return m, m.err
		}
		select {
		case <-m.done:
			// Whoever held it may have given up for a reason of its own.
			if !errors.Is(m.err, errLeft) {
				return m, m.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

var errLeft = errors.New("the comparison was broken off")

func (all *meetings) join(parts []record.Partition) (_ *meeting, first bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if first = all.next == nil; first {
		all.next = &meeting{done: make(chan struct{})}
	}
	for _, p := range parts {
		all.next.parts[p] = true
	}
	return all.next, first
}

// hold waits for the meeting's turn, closes it to newcomers, and makes its call.
func (p *peer) hold(ctx context.Context, m *meeting) {
	b, all := p.barrier, &p.meetings
	defer close(m.done)
	all.mu.Lock()
	rest := meetingGap - time.Since(all.began)
	all.mu.Unlock()
	if rest > 0 && b.Merging() {
		host.Sleep(ctx, rest)
	}
	select {
	case all.calls <- struct{}{}:
		defer func() { <-all.calls }()
	case <-ctx.Done():
	}
	all.mu.Lock()
	all.next, all.began = nil, time.Now()
	all.mu.Unlock()
	parts := record.PartitionsWhere(func(p record.Partition) bool { return m.parts[p] })
	question := b.question(parts)
	asked := time.Now()
	if m.reply, m.err = b.Compare(ctx, p.Peer, parts, question); m.err == nil {
		p.hearAnswer(asked, question, m.reply.Answer)
	} else if ctx.Err() != nil {
		m.err = errLeft
	}
}
