package logstore

import (
	"fmt"
	"slices"
	"testing"
)

// pack leaves a batch as a piece of its own, counted and listed.
func (f *fixture) pack(b Batch) {
	f.must(f.Append(b))
	f.must(f.Flush())
	_, _, err := f.Tally(0)
	f.must(err)
	f.must(f.Checkpoint())
}

func TestCopiesUnderACrestCountOnce(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, f := newWorld(seed), newFixture(t, "a", seed)
			for range 60 {
				w.seq += 20 * w.r.Uint64N(2) // so that some batches lie wholly above the rest
				f.pack(w.batch(1 + w.r.IntN(3)))
			}
			if pieces, _ := f.contents(0, every); !slices.ContainsFunc(pieces, func(p *piece) bool { return p.survey.Load().crest != nil }) {
				t.Error("no piece is under a crest")
			}
			w.check(f)
		})
	}
}

func TestCountingNewRecordsReadsNoOldSurvey(t *testing.T) {
	t.Parallel()
	w, f := newWorld(1), newFixture(t, "a", 1)
	fresh := func() Batch {
		w.seq, w.written = w.seq+20, nil
		return w.batch(1)
	}
	for range 200 {
		f.pack(fresh())
	}
	read := func() int64 {
		for _, p := range f.allPieces() { // as if each were too large to stay in memory
			kept := *p.survey.Load()
			kept.bytes = nil
			p.survey.Store(&kept)
		}
		f.must(f.Append(fresh()))
		before := f.read.Load()
		_, _, err := f.Tally(0)
		f.must(err)
		return f.read.Load() - before
	}
	with := read()
	f.reopen()
	if without := read(); with*10 > without {
		t.Errorf("a count read %d bytes with crests, and %d without", with, without)
	}
}
