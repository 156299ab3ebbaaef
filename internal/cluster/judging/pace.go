package judging

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// The queue and the change feed wait until all that has been saved is judged, and a store can save several times faster than it can judge.
// So while somebody follows either, the store judges uploads in rounds, and asks its writers to let no more in than a round can take.
// While nobody does, it leaves them to be judged once, afterwards, which costs far less. See journal/warnings-first.md.

const (
	// followedFor is how long one read counts as a follower. It outlasts the gaps in which consoles and webhooks ask.
	followedFor = time.Minute
	// promptRound is how long the uploads that await judgement should take.
	promptRound = 500 * time.Millisecond
	// leastAllowed keeps uploads going at a store whose rounds are slow however little they have to do.
	leastAllowed = 8192
	longestWait  = 2 * time.Second
	// afterALull is the gap between rounds after which what they have cost says nothing of the next.
	afterALull = 5 * time.Second
)

// A Pacer keeps the judging of uploads prompt. Its zero value is ready for concurrent use.
type Pacer struct {
	wake host.Signal

	mu        sync.Mutex
	followed  time.Time
	unjudged  int64         // records that no finished round is known to have met
	allowed   int64         // how many of those may wait
	perRecord time.Duration // in the last round
	rested    time.Time     // when that ended; zero during one
}

// Followed notes a read of the queue or of the change feed.
func (p *Pacer) Followed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.followed = time.Now()
}

// Uploaded notes some records of an upload. It returns how long the next upload should wait.
func (p *Pacer) Uploaded(records int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.followed) > followedFor {
		p.unjudged = 0
		return 0
	}
	if p.allowed == 0 || !p.rested.IsZero() && time.Since(p.rested) > afterALull {
		const guess = promptRound / leastAllowed
		p.allowed, p.perRecord = leastAllowed, guess
	}
	if p.unjudged += int64(records); p.isDue() {
		p.wake.Raise()
	}
	return min(time.Duration(max(p.unjudged-p.allowed, 0))*p.perRecord, longestWait)
}

func (p *Pacer) isDue() bool { return p.unjudged > p.allowed/2 }

// Run has judge bring every verdict up to date whenever that is due, until ctx ends.
func (p *Pacer) Run(ctx context.Context, judge func()) {
	for ctx.Err() == nil {
		wake := p.wake.Wait()
		if records := p.begin(); records > 0 {
			began := time.Now()
			judge()
			p.end(records, time.Since(began))
			continue
		}
		select {
		case <-wake:
		case <-ctx.Done():
		}
	}
}

// begin returns how many records a round is to judge, or 0 if none is due.
func (p *Pacer) begin() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isDue() {
		return 0
	}
	p.rested = time.Time{}
	return p.unjudged
}

// end lets what is allowed at most double, since a round is also quick if readers have done its work.
func (p *Pacer) end(records int64, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unjudged, p.perRecord, p.rested = max(p.unjudged-records, 0), max(took/time.Duration(records), 1), time.Now()
	p.allowed = max(min(int64(promptRound/p.perRecord), 2*p.allowed), leastAllowed)
}

// judgeUploads is one round. It leaves the partitions that an import is about to change.
func (s *Scheduler) judgeUploads(ctx context.Context) {
	var g errgroup.Group
	g.SetLimit(s.Tenders)
	for _, p := range record.PartitionsWhere(s.Holds) {
		g.Go(func() error {
			if ctx.Err() == nil && !s.defers(p) && s.partitions[p].arrivals.Load() == 0 {
				defer s.ToJudge()()
				s.Picture.Partition(p).Settle()
			}
			return nil
		})
	}
	_ = g.Wait() // none fails
}
