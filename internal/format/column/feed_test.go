package column

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

// checkFeed tests that a feed takes exactly the bodies that Decode does, so that whatever an importer
// has counted can be proved, and that its bounds on sessions hold, so that no copy is counted twice.
func checkFeed(t *testing.T, body []byte, n int) {
	t.Helper()
	want, wantErr := decodeAll(body, n)
	f, bounds := Open(network, body, n), map[uint32][][2]uint64{}
	f.Sessions(func(t *record.Teller, low, high uint64) {
		bounds[t.Session] = append(bounds[t.Session], [2]uint64{low, high})
	})
	var got []record.Record
	err := Merge([]*Feed{f}, func(p *Part) bool {
		if last := len(got) - 1; last >= 0 && !p.NewThing && record.SameNumber(&got[last], &p.Records[0]) {
			t.Fatalf("two parts share the number %d", got[last].Seq)
		}
		got = append(got, p.Records...)
		return true
	})
	if (err == nil) != (wantErr == nil) || f.Whole() != (err == nil) {
		t.Fatalf("the feed gave %v, and Decode %v", err, wantErr)
	}
	size := 0
	for i, r := range got {
		if size += Size(&got[i]); !slices.ContainsFunc(bounds[r.Teller.Session], func(b [2]uint64) bool { return b[0] <= r.Seq && r.Seq <= b[1] }) {
			t.Fatalf("the number %d is outside %v", r.Seq, bounds[r.Teller.Session])
		}
	}
	if err == nil {
		if mustEqual(t, got, want); f.Size() != size {
			t.Fatalf("the feed's size is %d, not %d", f.Size(), size)
		}
	}
}

func TestALargeFactComesInPartsThatKeepTwinsTogether(t *testing.T) {
	var records []record.Record
	for i := range 20 * partSize {
		records = append(records, record.Record{Thing: "road/1", Teller: record.Intern(network, "s", "b", "a", "l"), Seq: uint64(i / 3), ObservedAt: int64(i)})
	}
	body := Encode(sorted(records))
	checkFeed(t, body, len(records))
	_ = Merge([]*Feed{Open(network, body, len(records))}, func(p *Part) bool {
		if len(p.Records) > partSize+2 {
			t.Fatalf("a part has %d records", len(p.Records))
		}
		return true
	})
}

func TestMergeGivesEachFactOnceAndSaysWhichAreShared(t *testing.T) {
	var pile Pile
	feeds := map[[2]string]map[int]bool{}
	for seed, n := range []int{1, 5, 40, 900, 900} {
		pile.Add(awkward(uint64(seed), n))
	}
	left, shared, last := pile.Len(), map[[2]string]bool{}, [2]string{}
	err := Merge(pile.Feeds(), func(p *Part) bool {
		fact, first := [2]string{p.Records[0].Thing, p.Records[0].Attribute}, len(feeds) == 0
		if order := slices.Compare(fact[:], last[:]); order < 0 || p.NewFact != (first || order > 0) || p.NewThing != (first || fact[0] != last[0]) {
			t.Fatalf("%q follows %q as a new fact: %t, thing: %t", fact, last, p.NewFact, p.NewThing)
		}
		if p.NewFact {
			feeds[fact] = map[int]bool{}
		}
		feeds[fact][p.Feed], shared[fact], last, left = true, p.Shared, fact, left-len(p.Records)
		return true
	})
	for fact := range feeds {
		if shared[fact] != (len(feeds[fact]) > 1) {
			t.Errorf("%q is in %d feeds, and shared: %t", fact, len(feeds[fact]), shared[fact])
		}
	}
	if err != nil || left != 0 {
		t.Errorf("%d records are left: %v", left, err)
	}
}
