package run

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// nearKeys returns keys in order, whose names are often parts of each other, and are of any length.
func nearKeys(rng *rand.Rand, n int) (keys []Key) {
	for range n {
		key := Key{Fact: rng.IntN(4) > 0}
		for range rng.IntN(7) {
			key.Thing += pickOf(rng, "a", "b", "b", "\x00", "\xff", strings.Repeat("a", 130))
		}
		if key.Fact {
			key.Attribute = pickOf(rng, "", "status", "depth", strings.Repeat("long", 40))
		}
		keys = append(keys, key)
	}
	slices.SortFunc(keys, Key.Compare)
	return slices.Compact(keys)
}

func writerOf(rng *rand.Rand, keys []Key) *Writer {
	w := new(Writer)
	for i, key := range keys {
		w.body = make([]byte, pickOf(rng, 0, 1, 9, 9, 9, 200))
		w.End(key, uint64(i)<<16)
	}
	return w
}

func TestSeekingFindsWhatStepsWould(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		keys := nearKeys(rng, 1+rng.IntN(1500))
		r, err := NewDir(nil, 0).Load(writerOf(rng, keys).Close())
		if err != nil {
			t.Fatal(err)
		}
		moving := r.Scan()
		for _, key := range nearKeys(rng, 1+rng.IntN(200)) {
			at, held := slices.BinarySearchFunc(keys, key, Key.Compare)
			for _, c := range []*Cursor{moving, r.Lookup()} {
				if c.Seek(key) != held || c.err != nil || c.Valid != (at < len(keys)) || c.Valid && (c.Key != keys[at] || c.Label != uint64(at)<<16) {
					t.Fatalf("seed %d: sought %#v and found %#v, not entry %d of %d: %v", seed, key, c.Key, at, len(keys), c.err)
				}
			}
		}
	}
}

// A checksum does not vouch for the replica that computed it.
func FuzzSeek(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	f.Add(writerOf(rng, nearKeys(rng, 8)).out, "bb")
	f.Fuzz(func(t *testing.T, entries []byte, thing string) {
		var w Writer
		w.End(Key{}, 0)
		w.out = append(w.out, entries...)
		r, _ := NewDir(nil, 0).Load(w.Close())
		c := r.Scan()
		if c.Seek(Key{Thing: thing, Fact: true}); c.err != nil && !errors.Is(c.err, ErrDamaged) {
			t.Error(c.err)
		}
	})
}
