package run

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memdisk"
)

// keyAt returns the key of the entry at a place in the run that ofPages makes. Each thing has a hundred.
func keyAt(page int) Key {
	return Key{Thing: fmt.Sprintf("bridge/%04d", page/100), Attribute: fmt.Sprintf("span-%02d", page%100), Fact: true}
}

// ofPages returns a saved run with an entry on each page.
func ofPages(t *testing.T, disk host.Disk, cacheBytes, pages int) *Run {
	t.Helper()
	var w Writer
	for page := range pages {
		w.Bytes(make([]byte, pageSize))
		w.End(keyAt(page), 0)
	}
	r := w.Finish(NewDir(disk, cacheBytes))
	if err := r.Save("run"); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEveryPageIsFoundThroughTheSectionsOfAnIndex(t *testing.T) {
	for _, pages := range []int{1, sectionPages, sectionPages + 1, 2 * sectionPages, 1000} {
		r := ofPages(t, memdisk.New(1, 0).Mount(), 64<<10, pages)
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				rng := rand.New(rand.NewPCG(seed, 1))
				for from := range pages {
					c := r.Lookup()
					for page := from; page < pages; page += 1 + rng.IntN(400) {
						if !c.Seek(keyAt(page)) || c.Seek(keyAt(page).Next()) || c.Valid != (page+1 < pages) || c.Valid && c.Key != keyAt(page+1) {
							t.Errorf("of %d pages, it sought %d and came to %v: %v", pages, page, c.Key, c.err)
						}
					}
				}
			})
		}
		readers.Wait()
		for page := 0; page < pages; page += 100 {
			if bytes, err := r.Bulk(keyAt(page).Thing); err != nil || bytes/pageSize != min(100, pages-page) {
				t.Errorf("of %d pages, the thing at %d has %d bytes: %v", pages, page, bytes, err)
			}
		}
		if d := r.dir; d.pages.size.Load() > d.pages.limit || d.heads.size.Load() > 8<<10 {
			t.Errorf("with %d pages, it keeps %d bytes of those and %d of heads", pages, d.pages.size.Load(), d.heads.size.Load())
		}
	}
}

func TestASectionThatIsDamagedAfterItsHeadWasReadIsNoticed(t *testing.T) {
	disk := memdisk.New(1, 0).Mount()
	r := ofPages(t, disk, 64<<10, 3*sectionPages)
	h, err := r.readHead()
	if err != nil {
		t.Fatal(err)
	}
	spoilt, _ := r.Bytes()
	spoilt[h.index.sections.extent(1).At+3] ^= 1
	if r.Close(); disk.Remove("run") != nil || WriteFile(disk, "run", spoilt) != nil {
		t.Fatal("the file was not replaced")
	}
	if c := r.Lookup(); !c.Seek(keyAt(0)) || c.Seek(keyAt(sectionPages+5)) || c.Valid || !errors.Is(c.err, ErrDamaged) {
		t.Errorf("it is at %v: %v", c.Key, c.err)
	}
}
