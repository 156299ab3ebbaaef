package store_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

// writerOf returns the store that writes a thing's partition, and then the others.
func (n *network) writerOf(thing string) []*machine {
	writer := n.stores[0].Board.State().LatestMap().Replicas(record.PartitionOf(thing))[0]
	i := slices.IndexFunc(n.stores, func(m *machine) bool { return m.name == writer })
	return slices.Concat(n.stores[i:], n.stores[:i])
}

func TestARetryIsAppendedOnlyIfItCanMatter(t *testing.T) {
	for name, c := range map[string]struct {
		first, again func(*record.Record)
		copies       int64
	}{
		"the same stamp": {again: func(*record.Record) {}, copies: 1},
		"a wider stamp":  {again: func(r *record.Record) { r.Stamp.Latest += 9 }, copies: 1},
		"a later start":  {again: func(r *record.Record) { r.Stamp.Earliest, r.Stamp.Latest = r.Stamp.Latest, r.Stamp.Latest+9 }, copies: 2},
		"an earlier end": {again: func(r *record.Record) { r.Stamp.Earliest, r.Stamp.Latest = -9, r.Stamp.Latest-1 }, copies: 2},
		"another era":    {again: func(r *record.Record) { r.Stamp.Era++ }, copies: 2},
		"another level":  {again: func(r *record.Record) { r.Teller = record.Intern(r.Teller.Network, "crew", "b1", "crew", "x") }, copies: 2},
		"no token, so perhaps a new numbering": {
			first: func(r *record.Record) { r.Stamp.Earliest = record.NoEarliest },
			again: func(r *record.Record) { r.Stamp.Latest += 9 }, copies: 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				r := n.report("crew", 2, thing, "closed")
				if c.first != nil {
					c.first(&r)
				}
				n.save(r)
				n.populate(500)
				c.again(&r)
				w.must(errors.Join(n.stores[1].Store.Save(w.Context(), []record.Record{r})...))
				w.await(time.Minute, n.holds(counts{n.name: 501}))
				if got := n.writerOf(thing)[0].Store.Stats().Appended - 500; got != c.copies {
					w.Errorf("%d copies were appended, want %d", got, c.copies)
				}
			})
		})
	}
}

func TestARetryWaitsForItsFirstAttempt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		records := []record.Record{n.report("crew", 2, thing, "closed")}
		writer := n.writerOf(thing)[0].Store
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				if errs := writer.Save(w.Context(), records); errs != nil {
					w.Error(errs)
				}
			})
			time.Sleep(200 * time.Microsecond) // less than a sync takes
		}
		if wg.Wait(); writer.Stats().Appended != 1 {
			w.Errorf("%d copies were appended", writer.Stats().Appended)
		}
	})
}

// A retry that is called saved must be on a majority now, whatever was said of its first copy.
func TestARetryIsNotCalledSavedOnAnOldReceipt(t *testing.T) {
	for name, firstSaved := range map[string]bool{"its copy reached a minority": false, "its other disk was lost": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				records, stores := []record.Record{n.report("crew", 2, thing, "closed")}, n.writerOf(thing)
				writer, second := stores[0], stores[1]
				if stores[2].stop(); !firstSaved {
					w.net.Cut(writer.name, second.name, memnet.Silent)
					w.net.Cut(second.name, writer.name, memnet.Silent)
				}
				if errs := writer.Store.Save(w.Context(), records); (errs == nil) != firstSaved {
					w.Fatalf("the first attempt gave %v", errs)
				}
				second.stop()
				second.disk = memdisk.New(2, time.Millisecond)
				if writer.Store.Save(w.Context(), records) == nil {
					w.Error("a retry was called saved, with its copy on one disk")
				}
			})
		})
	}
}
