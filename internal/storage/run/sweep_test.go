package run

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
)

// ofSilentBoots returns a run whose tellers nothing else names.
func ofSilentBoots(t *testing.T) *Run {
	record.Sweep()
	records := extremes(rand.New(rand.NewPCG(1, 1)), 600, 3)
	for i := range records {
		records[i].Teller = record.Intern(t.Name(), "crew", fmt.Sprint(i), "roads", "crew")
	}
	return build(t, NewDir(nil, 1<<20), sorted(records))
}

// renumber frees the silent tellers, and gives their numbers to others.
func renumber() {
	record.Sweep()
	record.Sweep()
	for i := range 2000 {
		record.Intern("newcomers", "crew", fmt.Sprint(i), "roads", "crew")
	}
}

func TestADigestOutlastsItsTellers(t *testing.T) {
	runs := []*Run{ofSilentBoots(t)}
	before, _ := Digest(runs)
	renumber()
	if after, err := Digest(runs); err != nil || after != before {
		t.Errorf("it was %x, and is %x: %v", before, after, err)
	}
}

func TestClipsKeepTheirTellersThroughSweeps(t *testing.T) {
	r := ofSilentBoots(t)
	if _, err := entriesOf(r); err != nil { // so that its table has numbers
		t.Fatal(err)
	}
	var all Clips
	var clips []Clip
	c := r.Scan()
	for c.Seek(Key{}); c.Valid; c.Next() {
		if c.Key.Fact {
			clips = append(clips, all.Add(c, c.Body()))
		}
	}
	renumber()
	var reader ClipReader
	var claims []Claim
	for _, clip := range clips {
		claims = new(reader.Body(&all, clip)).Claims(claims)
	}
	if reader.Err() != nil || len(claims) == 0 {
		t.Fatal(len(claims), reader.Err())
	}
	for _, c := range claims {
		if c.Teller.Network != t.Name() {
			t.Fatalf("a claim is now of %s", c.Teller.Network)
		}
	}
}
