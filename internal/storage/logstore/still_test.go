package logstore

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// slowPicture takes a second over each set, and counts what it has been told.
type slowPicture struct {
	Picture
	told *int64
}

func (p slowPicture) Note(_ frontier.Span, run []record.Record) {
	*p.told += int64(len(run))
	time.Sleep(time.Second)
}

func TestStillSeesNoRecordHalfAdded(t *testing.T) {
	for _, home := range []string{"a", "b"} { // a write, and an import
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, home, 1)
			var told int64
			f.Picture = slowPicture{f.Picture, &told}
			added := make(chan error, 1)
			go func() { added <- f.Append(newWorld(1).batch(1)) }()
			time.Sleep(time.Second / 2)
			var seen int64
			if counts, _, err := f.Still(0, func() {}, func() { seen = told }); err != nil || seen != 1 || counts["a"] != 1 {
				t.Errorf("at %s, the picture has %d records and the tally %d (%v); want 1 in each", home, seen, counts["a"], err)
			}
			f.must(<-added)
		})
	}
}

func TestStillCountsNoWriteThatCameAfterItsLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, w := newFixture(t, "a", 1), newWorld(1)
		f.must(f.Append(w.batch(1)))
		added := make(chan error, 1)
		counts, _, err := f.Still(0, func() {}, func() {
			go func() { added <- f.Append(w.batch(1)) }()
			synctest.Wait()
		})
		if f.must(<-added); err != nil || counts["a"] != 1 {
			t.Errorf("the tally has %d records (%v), where look saw 1", counts["a"], err)
		}
		if counts, _, err = f.Tally(0); err != nil || counts["a"] != 2 {
			t.Errorf("the next tally has %d records (%v), want 2", counts["a"], err)
		}
	})
}
