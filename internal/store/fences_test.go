package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memnet"
)

func TestWhatACutOffPartnerLacksStaysABlockOfItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		const n = logstore.SmallBlock
		write := func(source string) {
			for i := range n / logstore.ManyRecords {
				a.save(a.many(fmt.Sprint(source, i), "closed")...)
			}
			time.Sleep(20 * time.Second)
		}
		blocksAre := func(want ...int) func() error {
			return func() error {
				if got, err := a.stores[0].Store.HomeBlocks(record.PartitionOf(thing)); err != nil || !slices.Equal(got, want) {
					return fmt.Errorf("the blocks have %v records, not %v: %w", got, want, err)
				}
				return nil
			}
		}
		write("before")
		w.await(time.Minute, b.holds(counts{a.name: n}))
		w.cut(a, b, memnet.Reset)
		time.Sleep(10 * time.Second)
		write("after")
		w.must(blocksAre(n, n)())
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, b.holds(counts{a.name: 2 * n}))
		w.await(3*time.Minute, blocksAre(2*n))
	})
}
