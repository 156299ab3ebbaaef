// Package picture holds the claims that can still matter on every fact, and the
// verdicts that follow from them. Both lie in runs on disk. All of it can be rebuilt
// from the logs, and none of it depends on the order in which records arrived.
//
// The logs are the truth. Before it answers, a partition pulls whatever they hold
// that it has not seen, so Note and AddRun only spare it that work. Its claims lie in
// layers, each of one origin, under a table of recent ones. Its verdicts lie in verdict runs,
// of which the newest to have a fact counts. journal/picture-on-disk.md gives the reasons.
package picture

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/coalesce"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/run"
)

// Things yields some records a thing at a time, in order of name.
type Things = func(yield func(records []record.Record) bool) error

// Logs are what a picture is made from.
type Logs interface {
	Frontier(record.Partition) frontier.Frontier
	// Replay yields blocks that cover a span that is held. They may reach beyond it.
	Replay(span frontier.Span, yield func(frontier.Span, Things) error) error
}

// Config is what a picture needs. With none, it is in memory, and holds what Apply gives it.
type Config struct {
	Disk host.Disk
	Logs Logs
	Home string // the network whose blocks can be cut

	// Now gives each read its time. Without it, nothing is overdue.
	Now func() timeline.Instant

	// Spoiled is told why a partition is being rebuilt: run.ErrDamaged or ErrWrong.
	Spoiled func(record.Partition, error)

	// Groups leaves the rows of linked ids to their groups. Without it, an id is judged alone until it is amended.
	Groups bool

	// Plenty multiplies CacheBytes for the caches, and not for work, where memory is plentiful.
	Plenty int

	Limits
}

// Limits are a picture's thresholds. Zero stands for the default.
type Limits struct {
	CacheBytes   int // of runs' heads, as much again of busy facts, twice as much of tellers, and half as much of pages and of each merge
	RecentBytes  int // of one partition's recent claims
	UnsavedBytes int // of runs that the disk will not take, past which reads fail
	FewRecords   int // the number from which records make a run of their own
	BusyClaims   int // the size of fact from which judging costs more than the rest of a read
	SmallRun     int // the bytes under which a run waits in memory for the next checkpoint
}

func (l Limits) orDefaults() Limits {
	return Limits{
		CacheBytes: cmp.Or(l.CacheBytes, 96<<20), RecentBytes: cmp.Or(l.RecentBytes, 256<<10), UnsavedBytes: cmp.Or(l.UnsavedBytes, 256<<20),
		SmallRun: cmp.Or(l.SmallRun, 64<<10), FewRecords: cmp.Or(l.FewRecords, 1024), BusyClaims: cmp.Or(l.BusyClaims, 512),
	}
}

// Scaled returns the limits with each that bounds memory passed through scale.
func (l Limits) Scaled(scale func(bytes int64) int64) Limits {
	l = l.orDefaults()
	for _, bytes := range []*int{&l.CacheBytes, &l.RecentBytes, &l.UnsavedBytes, &l.SmallRun} {
		*bytes = int(scale(int64(*bytes)))
	}
	return l
}

// A Picture is one store's partitions. It is safe for concurrent use.
type Picture struct {
	Config
	life       uint64
	dir        *run.Dir
	edition    atomic.Pointer[edition]
	former     formerEditions
	partitions [record.Partitions]atomic.Pointer[partition]
	files      atomic.Uint64 // named so far
	refused    atomic.Bool   // the last run to be saved was
	leftovers  leftovers
	layouts    sync.Map // see Expect
	judged     atomic.Int64
	twins      atomic.Pointer[Twins] // see KnowTwins
	crowd      crowd
	coalescer  coalesce.Group[question, []answer.Verdict]
	reading    *semaphore.Weighted // see RoomFor
	rebuilding turn                // for pulling many records; half the cores may have it
}

var (
	workspaces freelist.List[workspace]
	builders   freelist.List[run.Builder]
	writers    freelist.List[run.Writer]
)

// New returns an empty picture in memory.
func New(policy *verdict.Policy) *Picture { return Open(Config{}, policy) }

// Open returns the picture of some logs. It reads nothing until a partition is used.
func Open(c Config, policy *verdict.Policy) *Picture {
	c.Limits = c.orDefaults()
	cacheBytes := c.CacheBytes * max(1, c.Plenty)
	p := &Picture{Config: c, life: rand.Uint64() | 1, dir: run.NewDir(c.Disk, cacheBytes)}
	p.coalescer.Turns = coalesce.NewTurns()
	p.crowd.limit, p.crowd.facts = cacheBytes, map[run.Key]*busy{}
	p.reading = semaphore.NewWeighted(int64(c.CacheBytes))
	p.rebuilding = make(turn, max(1, runtime.GOMAXPROCS(0)/2))
	p.edition.Store(newEdition(policy, 1))
	return p
}

// Policy returns the policy that reads which begin now are made under.
func (p *Picture) Policy() *verdict.Policy { return p.edition.Load().policy }

// SetPolicy changes the policy, and returns at once. Each partition redoes the verdicts
// that the change touches when it next settles. One caller at a time may change it.
func (p *Picture) SetPolicy(policy *verdict.Policy) {
	p.former.add(p.edition.Load())
	p.edition.Store(newEdition(policy, p.edition.Load().number+1))
}

func (p *Picture) partition(n record.Partition) *partition {
	if p.partitions[n].Load() == nil {
		p.partitions[n].CompareAndSwap(nil, newPartition(p, n))
	}
	return p.partitions[n].Load()
}

// Partition begins a read of a partition. Each of its calls is made under the policy then in force.
func (p *Picture) Partition(n record.Partition) *Partition {
	part := p.partition(n)
	return &Partition{partition: part, dropsBefore: part.drops.Load()}
}

// Pin has some reads of this picture finish under one policy, and returns it: that with
// a version, if it has lately been in force, and otherwise the one that is now.
func (p *Picture) Pin(version string, reads ...*Partition) *verdict.Policy {
	e := p.edition.Load()
	if version != "" && version != e.policy.Version {
		e = cmp.Or(p.former.find(version), e)
	}
	for _, read := range reads {
		read.pinned = e
	}
	return e.policy
}

// Work returns how many facts this life has judged and stored.
func (p *Picture) Work() int64 { return p.judged.Load() }

// DiskBytes returns the size of the runs of the partitions that are open.
func (p *Picture) DiskBytes() int64 { return p.dir.Saved() }

// Drop forgets a partition, whose logs no longer hold all that they did.
func (p *Picture) Drop(n record.Partition) {
	part := p.partition(n)
	part.drops.Add(1)
	part.reset(part.generation.Load())
}

// A Partition is a read of the claims and verdicts on one partition's things. It is safe
// for concurrent use. A damaged run is rebuilt on the way. If the logs cannot be read
// either, a call gives too little, so the read counts only if Err then returns nil.
type Partition struct {
	*partition
	pinned      *edition
	now         atomic.Pointer[timeline.Instant] // see present
	held        heldVerdicts
	caveats     answer.Caveats  // of every fact that it reads
	otherPolicy bool            // see NoteOtherPolicy
	caller      context.Context // see For; or nil
	dropsBefore uint64
	failure     atomic.Pointer[error]
	sessions    sync.Map // see sessionsOf
}

var errDropped = errors.New("the partition was dropped during the read")

// Err returns why some answer so far was not whole, or nil.
func (p *Partition) Err() error {
	if err := p.failure.Load(); err != nil {
		return *err
	}
	if p.drops.Load() != p.dropsBefore {
		return errDropped
	}
	return nil
}

func (p *Partition) note(err error) {
	if err != nil {
		p.failure.CompareAndSwap(nil, &err)
	}
}

func (p *Partition) edition() *edition { return cmp.Or(p.pinned, p.picture.edition.Load()) }

// Policy returns the policy of the read.
func (p *Partition) Policy() *verdict.Policy { return p.edition().policy }

// Totals sum up verdicts as they would be without home-only reports, so that
// two networks can compare them.
type Totals struct {
	Digest    record.Sum // of every verdict and its inputs, with their roles and weights
	Facts     int64
	Contested int64 // the facts in the queue, for any reason
}

// Plus returns the totals of two disjoint sets of facts.
func (t Totals) Plus(u Totals) Totals {
	return Totals{t.Digest.Plus(u.Digest), t.Facts + u.Facts, t.Contested + u.Contested}
}

func (t Totals) minus(u Totals) Totals {
	return Totals{t.Digest.Minus(u.Digest), t.Facts - u.Facts, t.Contested - u.Contested}
}
