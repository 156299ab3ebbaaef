package picture

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
)

// A coalescer keeps readers of facts with many live claims from taking over a store's cores and memory.
// The busiest facts have the most claims and the most readers, so their cost grows with the
// square of the network. They get a third of the cores, and when that is not
// enough, those who wait with the same question share one judgement.
type coalescer struct {
	turns chan struct{} // one for each core, which rests twice as long as it has worked, up to a limit

	mu      sync.Mutex
	waiting map[question]*coalescedRead
}

type question struct {
	partition *partition
	policy    *verdict.Policy
	key       answer.Key
	following int // if not zero, so many facts after the key, in place of its own
	inputs    Span
}

// A coalescedRead is one judgement, which begins after all who share it have asked.
type coalescedRead struct {
	done     chan struct{}
	verdicts []answer.Verdict
	err      error
}

func newCoalescer() *coalescer {
	return &coalescer{turns: make(chan struct{}, min(runtime.GOMAXPROCS(0), runtime.NumCPU())), waiting: map[question]*coalescedRead{}}
}

var errLarge = errors.New("the fact has many claims to judge")

// answer judges at once, or in a coalesced read if that fails with errLarge.
func (all *coalescer) answer(q question, judge func(q question, coalescedRead bool) ([]answer.Verdict, error)) ([]answer.Verdict, error) {
	if verdicts, err := judge(q, false); !errors.Is(err, errLarge) {
		return verdicts, err
	}
	return all.share(q, func() ([]answer.Verdict, error) { return judge(q, true) })
}

// share returns what judge returns, from a call that began after this one.
func (all *coalescer) share(q question, judge func() ([]answer.Verdict, error)) ([]answer.Verdict, error) {
	all.mu.Lock()
	s, joined := all.waiting[q]
	if !joined {
		s = &coalescedRead{done: make(chan struct{})}
		all.waiting[q] = s
	}
	all.mu.Unlock()
	if !joined {
		all.hold(q, s, judge)
	}
	<-s.done
	verdicts := slices.Clone(s.verdicts)
	for i := range verdicts {
		verdicts[i].Inputs = slices.Clone(verdicts[i].Inputs)
	}
	return verdicts, s.err
}

func (all *coalescer) hold(q question, s *coalescedRead, judge func() ([]answer.Verdict, error)) {
	// A longer coalesced read has mostly mapped what a merge brought, which the partition's own judging is then spared.
	const longestRest = time.Second / 2
	all.turns <- struct{}{}
	all.mu.Lock()
	delete(all.waiting, q)
	all.mu.Unlock()
	start := time.Now()
	defer func() {
		time.AfterFunc(min(2*time.Since(start), longestRest), func() { <-all.turns })
		close(s.done)
	}()
	s.verdicts, s.err = judge()
}
