package picture

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A turn is a lock that may be held across a call to the disk.
type turn chan struct{}

func (t turn) take() (release func()) {
	t <- struct{}{}
	return func() { <-t }
}

type partition struct {
	picture *Picture
	number  record.Partition

	// The turns, in the order in which they are taken.
	tending     turn // merges, checkpoints and audits; guards saved
	settling    turn
	standInTurn turn // guards standIns
	pulling     turn
	saved       checkpoint
	standIns    map[string]standIn // by origin

	// generation counts the resets. Work that began before one is thrown away.
	generation atomic.Uint64
	overlaid   atomic.Uint64 // the last generation to have been given its overlays
	drops      atomic.Uint64
	opened     atomic.Bool
	remembers  atomic.Uint64        // the first change since the last reset, or zero
	lull       atomic.Pointer[lull] // the last that the change feed found
	wary       atomic.Bool          // a run was damaged, so new ones stay in memory until a checkpoint

	unlinked atomic.Pointer[unlinkedDigests] // of the last Reckoning

	// mu guards the rest. It is never held across a call to the disk, or while a fact is judged.
	mu         sync.Mutex
	layers     []*layer  // replaced, and never changed
	overlays   []overlay // likewise
	recent     map[string]*table
	seen       coverage          // what the layers and the recent tables hold
	caughtUp   frontier.Frontier // the last that was found within seen
	serial     uint64            // of the last layer or recent claim
	verdictSet *verdictSet
	cold       *coldIndex
	guests     guestRuns
	forgotten  uint64 // the serial of the last overlay to have gone and been taken away
	// The records seen since the last settle, and the claims that it judged again.
	unjudged, rework int
	unsaved          bool // the layers, or a large verdict run, have changed since the last checkpoint
}

func newPartition(picture *Picture, n record.Partition) *partition {
	p := &partition{
		picture: picture, number: n, recent: map[string]*table{}, seen: coverage{}, verdictSet: new(verdictSet), cold: new(coldIndex),
		tending: make(turn, 1), settling: make(turn, 1), pulling: make(turn, 1),
		standInTurn: make(turn, 1), standIns: map[string]standIn{},
	}
	p.opened.Store(picture.Logs == nil)
	return p
}

// A layer is a run of one origin's claims.
type layer struct {
	*run.Run
	contents
}

type contents struct {
	Origin string
	Spans  []frontier.Span
	Serial uint64 // of the last of its claims to arrive
	// Unchecked says that its labels may count some records twice, or that an earlier release took it from another replica.
	Unchecked bool
}

// A table is one origin's recent claims.
type table struct {
	run.Table
	spans  coverage
	serial uint64
}

// coverage is some spans of one partition.
type coverage map[frontier.Log]frontier.Ranges

func (c coverage) add(spans ...frontier.Span) {
	for _, s := range spans {
		c[s.Log] = c[s.Log].Plus(s.Range)
	}
}

func (c coverage) lacks(spans ...frontier.Span) (lacking []frontier.Span) {
	for _, s := range spans {
		lacking = append(lacking, c[s.Log].Lacks(s.Range).Spans(s.Log)...)
	}
	return lacking
}

func (c coverage) spans() (all []frontier.Span) {
	for log, ranges := range c {
		all = append(all, ranges.Spans(log)...)
	}
	slices.SortStableFunc(all, func(a, b frontier.Span) int { return frontier.CompareLogs(a.Log, b.Log) })
	return all
}

func coverageOf(layers []*layer) coverage {
	c := coverage{}
	for _, l := range layers {
		c.add(l.Spans...)
	}
	return c
}

func runsOf(layers []*layer) []*run.Run {
	runs := make([]*run.Run, len(layers))
	for i, l := range layers {
		runs[i] = l.Run
	}
	return runs
}

type holdable interface {
	Hold()
	Release()
}

func hold[R holdable](runs []R) []R {
	for _, r := range runs {
		r.Hold()
	}
	return runs
}

// release may remove files, so its caller must not hold the partition's lock.
func release[R holdable](runs []R) {
	for _, r := range runs {
		r.Release()
	}
}

// reset forgets everything, unless that has been done since a generation. It reports whether it did.
func (p *partition) reset(generation uint64) bool {
	p.mu.Lock()
	if !p.generation.CompareAndSwap(generation, generation+1) {
		p.mu.Unlock()
		return false
	}
	layers, verdictRuns, cold := slices.Concat(p.layers, layersOf(p.overlays)), p.verdictSet.verdictRuns, p.voidCold()
	p.layers, p.recent, p.seen, p.caughtUp = nil, map[string]*table{}, coverage{}, nil
	guests := p.guests
	p.unsaved, p.overlays, p.guests = true, nil, guestRuns{}
	p.remembers.Store(p.verdictSet.Changes + 1)
	p.verdictSet = &verdictSet{rollup: rollup{Changes: p.verdictSet.Changes}} // so that no Mark is used twice
	p.mu.Unlock()
	release(layers)
	release(verdictRuns)
	release(cold)
	guests.release()
	return true
}

// errReset means that the partition was reset during some work, which should begin again.
var errReset = errors.New("the partition is being rebuilt")

// ErrWrong means that claims or verdicts are not what the logs give.
var ErrWrong = errors.New("the picture differs from what the logs give")

// attempt does some work. If that meets a run that is damaged or wrong, it empties the
// partition, which then fills itself from the logs, and does the work again.
func (p *partition) attempt(work func() error) (err error) {
	const tries = 4
	for range tries {
		generation := p.generation.Load()
		if err = work(); !p.mend(generation, err) {
			break
		}
	}
	return err
}

// mend reports whether work that began in a generation, and ended in err, is worth doing again.
func (p *partition) mend(generation uint64, err error) bool {
	if p.picture.Logs == nil || !errors.Is(err, run.ErrDamaged) && !errors.Is(err, ErrWrong) {
		return errors.Is(err, errReset)
	}
	if p.wary.Store(true); p.reset(generation) && p.picture.Spoiled != nil {
		p.picture.Spoiled(p.number, err)
	}
	return true
}
