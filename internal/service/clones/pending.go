package clones

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

const (
	// fewPending runs are not worth a sweep for those that have been saved.
	fewPending = 256
	sweepGap   = 10 * time.Second
	// Beyond mostPending runs, or twice as many for a warning, a source that has its share must wait until some are saved.
	mostPending = 64 << 10
	sourceShare = 64
	// givenUp is the age at which a run that was never saved makes room, once there are too many.
	givenUp = 7 * 24 * time.Hour
)

const tooManyPending = "follows: too many of this source's reports are on their way; send it again"

// pending has the last report of each run that a replica has let through, and that may not be saved yet.
// A stream can have several, since a replica may have let through one that the majority refused.
type pending struct {
	isSaved func(*run) bool
	isLater func(y, x record.Stamp) bool

	turn    chan struct{} // held for the next two
	journal journal
	synced  uint64 // of the runs that were added

	mu        sync.Mutex
	runs      map[stream][]*run
	count     int
	bySource  map[string]int
	unwritten []*run
	added     uint64 // runs, ever
	sweeps    uint64 // that have ended
	swept     time.Time
	sweepAt   int // the count that calls for the next
}

func openPending(disk host.Disk, isSaved func(*run) bool, isLater func(y, x record.Stamp) bool) *pending {
	p := &pending{isSaved: isSaved, isLater: isLater, turn: make(chan struct{}, 1), journal: journal{disk: disk}, runs: map[stream][]*run{}, bySource: map[string]int{}}
	for _, r := range p.journal.read() {
		p.add(r)
	}
	return p // what was read may never have been synced, so it counts as unwritten
}

// admit calls refuse for each run that meets a saved report, as savedBeside finds, or a pending one. It has synced the others when it returns nil.
func (p *pending) admit(all []*run, savedBeside func(*run) string, refuse func(_ *run, why string)) error {
	p.sweep()
	leaveOut := func(refusal func(*run) string) {
		all = slices.DeleteFunc(all, func(r *run) bool {
			why := refusal(r)
			if why != "" {
				refuse(r, why)
			}
			return why != ""
		})
	}
	p.mu.Lock()
	sweeps := p.sweeps
	p.mu.Unlock()
	leaveOut(savedBeside)
	p.mu.Lock()
	leaveOut(p.pass)
	missed := p.sweeps != sweeps // one may have been saved after the first step, and forgotten before the second
	p.mu.Unlock()
	if missed {
		leaveOut(savedBeside)
	}
	return p.sync()
}

// pass remembers a run, or returns why not. The caller holds p.mu.
func (p *pending) pass(r *run) (why string) {
	for _, other := range p.runs[r.Stream] {
		why = cmp.Or(why, r.refusal(other.last(), p.isLater))
	}
	last, most := r.last(), mostPending
	last.Stamp.Latest = record.NoLatest // in which its retries differ
	if last.Cautions {
		most *= 2
	}
	if why == "" && p.runs[r.Stream] == nil && p.count >= most && p.bySource[r.Stream.Source] >= sourceShare {
		why = tooManyPending
	}
	if why == "" {
		p.add(&run{Stream: r.Stream, Boot: r.Boot, Authority: r.Authority, Level: r.Level, Marks: []mark{last}, Reading: r.Reading})
		p.drop(r.Stream, func(other *run) bool { return other.last().Life == last.Life && other.last().Seq < last.Seq })
	}
	return why
}

// add remembers a run of one mark, unless it does already. The caller holds p.mu.
func (p *pending) add(r *run) {
	if slices.ContainsFunc(p.runs[r.Stream], func(other *run) bool { return other.last() == r.last() }) {
		return
	}
	r.since = time.Now()
	p.runs[r.Stream], p.unwritten = append(p.runs[r.Stream], r), append(p.unwritten, r)
	p.bySource[r.Stream.Source]++
	p.count, p.added = p.count+1, p.added+1
}

// drop forgets some of a stream's runs. The caller holds p.mu.
func (p *pending) drop(of stream, which func(*run) bool) {
	before := len(p.runs[of])
	p.runs[of] = slices.DeleteFunc(p.runs[of], which)
	dropped := before - len(p.runs[of])
	if p.count -= dropped; dropped == before {
		delete(p.runs, of)
	}
	if p.bySource[of.Source] -= dropped; p.bySource[of.Source] == 0 {
		delete(p.bySource, of.Source)
	}
}

// all returns every run. The caller holds p.mu.
func (p *pending) all() []*run { return slices.Concat(slices.Collect(maps.Values(p.runs))...) }

// sweep forgets the runs that have been saved, if their number has doubled since it last did, or some time has passed.
func (p *pending) sweep() {
	p.mu.Lock()
	if p.count <= fewPending || p.count < p.sweepAt && time.Since(p.swept) < sweepGap {
		p.mu.Unlock()
		return
	}
	all := p.all()
	p.swept, p.sweepAt = time.Now(), 2*p.count
	p.mu.Unlock()
	full := len(all) >= mostPending
	all = slices.DeleteFunc(all, func(r *run) bool { return (!full || time.Since(r.since) < givenUp) && !p.isSaved(r) })
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range all {
		p.drop(r.Stream, func(other *run) bool { return other == r })
	}
	p.sweeps, p.sweepAt = p.sweeps+1, 2*p.count
}

// sync returns once all that was remembered before the call is on disk. Callers that come at once share one sync.
func (p *pending) sync() (err error) {
	p.mu.Lock()
	wanted := p.added
	p.mu.Unlock()
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	p.mu.Lock()
	if p.synced >= wanted {
		p.mu.Unlock()
		return nil
	}
	write, some, added := p.journal.append, p.unwritten, p.added
	if p.unwritten = nil; p.journal.isStale(p.count) {
		write, some = p.journal.replace, p.all()
	}
	p.mu.Unlock()
	if err = write(some); err == nil {
		p.synced = added
	}
	return err
}

// where returns the runs that keep accepts.
func (p *pending) where(keep func(*run) bool) []*run {
	p.sweep()
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(p.all(), func(r *run) bool { return !keep(r) })
}

// adopt remembers and syncs another replica's runs, but for those that are saved here.
func (p *pending) adopt(all []*run) error {
	if all = slices.DeleteFunc(all, p.isSaved); len(all) == 0 {
		return nil
	}
	p.mu.Lock()
	for _, r := range all {
		p.add(r)
	}
	p.mu.Unlock()
	return p.sync()
}
