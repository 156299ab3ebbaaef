package store

import (
	"sync"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/storage/logstore"
)

const (
	// rushFades is how long after a large block has come or gone the store still counts as merging.
	rushFades = threshold.RushFades
	// longestRush is the most that other work waits. A merge that takes longer waits for its
	// link and not for a processor, and a partner could otherwise fetch one block for ever.
	longestRush = 10 * time.Minute
	// rushEnds is the calm after which large blocks begin a new rush.
	rushEnds = time.Minute
)

// A rush is a spell of large blocks, or of writes to a store that is short of processor time.
// Its times are compared by the monotonic clock.
type rush struct {
	mu          sync.Mutex
	began, last time.Time
	holders     int
	imports     bool // some of its blocks have come, and not only gone
}

// rushes are kept apart, so that a long spell of writes leaves a merge its whole time, and is not taken for one.
type rushes struct{ blocks, writes rush }

// bulk notes a block that has gone.
func (r *rushes) bulk(records int) {
	if records >= logstore.SmallBlock {
		r.blocks.prolong()
	}
}

// importing notes a block that has come.
func (r *rushes) importing(records int) {
	if records >= logstore.SmallBlock {
		r.blocks.prolongBy(true)
	}
}

// merging reports whether there is a rush of either kind, so that work which can wait should.
func (r *rushes) merging() bool { return r.blocks.merging() || r.writes.merging() }

// takesBacklog reports whether there is a rush in which blocks have come.
func (r *rushes) takesBacklog() bool {
	r.blocks.mu.Lock()
	imports := r.blocks.imports
	r.blocks.mu.Unlock()
	return imports && r.blocks.merging()
}

func (r *rushes) hold() (release func()) {
	blocks, writes := r.blocks.hold(), r.writes.hold()
	return func() { blocks(); writes() }
}

func (r *rush) prolong() { r.prolongBy(false) }

func (r *rush) prolongBy(imports bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.last) > rushEnds && r.holders == 0 {
		r.began = now
	}
	r.imports = imports || r.imports && (r.holders > 0 || now.Sub(r.last) < rushFades)
	r.last = now
}

// hold keeps a rush, if there is one, from fading during some of its work. On a slow core, one pass or judgement can outlast rushFades.
func (r *rush) hold() (release func()) {
	if !r.merging() {
		return func() {}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.holders, r.last = r.holders-1, time.Now()
	}
}

// merging reports whether the rush goes on.
func (r *rush) merging() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return (r.holders > 0 || time.Since(r.last) < rushFades) && time.Since(r.began) < longestRush
}
