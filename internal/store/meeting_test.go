package store_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memnet"
)

// Reads that share a comparison must each get one that began after their own write was saved.
func TestReadsDuringAMergeSeeWritesThatTheirStoreMissed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.cut(a, b, memnet.Reset)
		large := make([]record.Record, 2*logstore.SmallBlock)
		large[0] = b.report("gauge", 2, "road/busy", "open")
		for i := range large {
			large[i] = large[0]
			large[i].Seq += uint64(i)
		}
		b.save(large...)
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, a.holds(counts{b.name: int64(len(large))}))

		writer, reader := a.stores[0], a.stores[2]
		if !reader.Store.Merging() {
			w.Fatal("the import does not count as a merge")
		}
		w.net.Cut(writer.name, reader.name, memnet.Reset)
		report := a.report("crew", 2, "", "open")
		var all sync.WaitGroup
		for i := range 400 {
			all.Go(func() {
				time.Sleep(time.Duration(i) * 300 * time.Microsecond)
				r := report
				r.Thing, r.Seq = fmt.Sprint("road/", i), r.Seq+uint64(i)
				if errs := writer.Store.Save(w.Context(), []record.Record{r}); errs != nil {
					w.Error(errs)
				} else if _, err := query.New(reader.Store).Fact(w.Context(), query.FactRequest{Thing: r.Thing, Attribute: r.Attribute}); err != nil {
					w.Errorf("read %s: %v", r.Thing, err)
				}
			})
		}
		all.Wait()
	})
}

func TestReadersThatLackTheSameRecordsFetchThemOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		const thing, size = "road/busy", 30_000
		replicas := n.writerOf(thing)
		writer, reader := replicas[0], replicas[2]
		w.net.Cut(writer.name, reader.name, memnet.Reset)
		noise := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		r := n.report("crew", 2, thing, "open")
		r.Extra = &record.Extra{Note: hex.EncodeToString(noise)}
		w.must(errors.Join(writer.Store.Save(w.Context(), []record.Record{r})...))
		n.delay(memnet.Path{Delay: 5 * time.Millisecond}, replicas[1])

		before := w.net.Bytes(replicas[1].name, reader.name)
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				if _, err := query.New(reader.Store).Fact(w.Context(), query.FactRequest{Thing: thing, Attribute: r.Attribute}); err != nil {
					w.Error(err)
				}
			})
		}
		all.Wait()
		if fetched := w.net.Bytes(replicas[1].name, reader.name) - before; fetched < size || fetched > 5*size {
			w.Errorf("100 readers fetched %d bytes, for a report of %d", fetched, size)
		}
	})
}
