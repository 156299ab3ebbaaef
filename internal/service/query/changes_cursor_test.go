package query

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
)

func TestABusyFeedsCursorFitsAProxy(t *testing.T) {
	for seed := range uint64(8) {
		rng, f := rand.New(rand.NewPCG(seed, 1)), feed{Ground: groundOf(nil)}
		count := func() uint64 { return rng.Uint64N(1 << 24) }
		for p := range f.Marks {
			at := picture.Clock{Frame: picture.Frame{Era: 1, Policy: 1}, MS: clockStep * rng.Int64N(600)}
			m := picture.Mark{Life: 1<<63 + uint64(p%12), Count: count(), State: rng.Uint64N(1 << picture.StateBits), Aged: at}
			if rng.Uint64N(7) < seed {
				m.State, m.Pass = 0, picture.Pass{Done: count(), From: count(), Began: at, Redrawn: true, Again: p%2 == 0}
				if p%3 == 0 { // its first pass
					m.Began, m.Pass.From = m.Pass.From, 0
				}
			}
			b := differences.Bookmark{Checkpoint: rng.Uint32N(1 << checkpoints.DigestBits), Exact: p%9 == 0}
			for range differences.MostGrown {
				b.Grown = append(b.Grown, differences.Growth{Log: frontier.Log{Origin: fmt.Sprint("network-", rng.IntN(24)), Partition: record.Partition(p)}, Records: rng.Uint64N(900)})
			}
			f.Marks[p], f.Bookmarks[p], f.Stores[p] = m, b, fmt.Sprint("norvale-store-", p%12)
		}
		cursor := f.encode()
		got, err := decodeFeed(cursor)
		if err != nil || len(cursor) > longestCursor || got.Marks != f.Marks || got.Stores != f.Stores || got.Ground != f.Ground {
			t.Fatalf("seed %d: a cursor of %d bytes is too long, or has other marks (%v)", seed, len(cursor), err)
		}
		for p, b := range got.Bookmarks {
			if want := f.Bookmarks[p].Shortened(len(b.Grown)); b.Checkpoint != want.Checkpoint || b.Grown != nil && !reflect.DeepEqual(b, want) {
				t.Fatalf("seed %d: %+v came back as %+v", seed, f.Bookmarks[p], b)
			}
		}
	}
}

func TestACursorOfTheLastReleaseIsRead(t *testing.T) {
	old := listedFeed{Counters: []counter{{Store: "a", Life: 1}, {Store: "b", Life: 2}}, Marks: make([][]uint64, record.Partitions)}
	old.Marks[3] = []uint64{1 + 256 + 512, 7, 9 | 11<<40}
	f, err := decodeFeed(encodeCursor(changesCursor, old))
	if want := (picture.Mark{Life: 2, Count: 7, State: 9, OnSummary: true}); err != nil || f.Marks[3] != want || !f.OnTrust[3] || f.Bookmarks[3].Checkpoint != 11 {
		t.Errorf("it has %+v and %+v (%v)", f.Marks[3], f.Bookmarks[3], err)
	}
}
