package logstore

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

// Records are sought again and again, among flushes, joins and restarts, beside some that differ from them in one field.
func TestStampsFindsExactlyWhatIsHeld(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w, f := newWorld(seed), newFixture(t, "a", seed)
		for range 30 {
			f.must(f.Append(w.batch(1 + w.r.IntN(300))))
			switch w.r.IntN(8) {
			case 0:
				f.tidy()
			case 1:
				f.reopen()
			case 2, 3, 4:
				f.must(f.Flush())
			}
			held := map[record.ID][]record.Stamp{}
			for i := range w.written {
				held[w.written[i].ID()] = append(held[w.written[i].ID()], w.written[i].Stamp)
			}
			for range 6 {
				sought := make([]record.Record, 1+w.r.IntN(8))
				for i := range sought {
					switch sought[i] = w.written[w.r.IntN(len(w.written))]; w.r.IntN(6) {
					case 0:
						sought[i].Seq++
					case 1:
						sought[i].Extra = &record.Extra{Note: "another"}
					case 2:
						sought[i].Thing = things[w.r.IntN(len(things))]
					case 3:
						sought[i].Attribute = "access"
					}
				}
				found, err := f.Stamps(sought)
				f.must(err)
				for i := range sought {
					stamp, is := found[sought[i].ID()]
					if copies := held[sought[i].ID()]; is != (copies != nil) || is && !slices.Contains(copies, stamp) {
						t.Fatalf("seed %d: %+v has the stamp %v (%t), want one of %v", seed, sought[i], stamp, is, copies)
					}
				}
			}
		}
	}
}
