package store_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestAStoreWithALargerDiskKeepsToItsPeersQuota(t *testing.T) {
	inWorld(t, func(w *world) {
		const size = 1 << 20
		home, partner := w.pair(3)
		for _, m := range home.stores[1:] {
			m.disk.SetSize(size)
		}
		for i := range 30 {
			partner.notes(20, 8000, 20, fmt.Sprint("road/", i, "-%d"))
			time.Sleep(5 * time.Second)
		}
		for _, m := range home.stores[1:] {
			if a := m.Store.Account(partner.name); a.Check() == nil || a.Used.Bytes > size*3/4 {
				w.Errorf("the account at %s is %+v", m.name, a)
			}
			m.disk.SetSize(100 * size)
		}
		w.await(3*time.Minute, home.holds(counts{partner.name: 600}))
	})
}

func TestADriveKeepsToTheQuotaOfTheSmallerDisks(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		for _, m := range home.stores[1:] {
			m.disk.SetSize(1 << 20)
		}
		for i := range 30 {
			partner.notes(20, 8000, 20, fmt.Sprint("road/", i, "-%d"))
			time.Sleep(5 * time.Second)
		}
		loaded, err := home.api().CarryIn(w.Context(), bytes.NewReader(partner.carryOut(home, true)))
		if loaded.Added > 0 || len(loaded.Refused) == 0 {
			w.Errorf("past a full account, a drive added %d records, and %d were refused (%v)", loaded.Added, len(loaded.Refused), err)
		}
	})
}

func TestAnAccountHasItsShareOfThePicture(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(1)
		random, text := rand.NewChaCha8([32]byte{}), make([]byte, 2000)
		var records []record.Record
		for i := 0; len(records) < 500; i++ {
			if record.PartitionOf(fmt.Sprint("road/", i)) != 0 { // a partition with little has no file
				continue
			}
			_, _ = random.Read(text)
			r := partner.report("survey", 2, fmt.Sprint("road/", i), hex.EncodeToString(text))
			r.Attribute = "description"
			records = append(records, r)
		}
		partner.save(records...)
		home.merges(partner, time.Minute)
		time.Sleep(3 * time.Minute)
		s := home.stores[0].Store
		if charged, taken := s.Account(partner.name).Used.Bytes, s.Stats().DiskBytes; charged < taken*2/3 || charged > taken {
			w.Errorf("the partner is charged %d of the %d bytes on the disk", charged, taken)
		}
	})
}
