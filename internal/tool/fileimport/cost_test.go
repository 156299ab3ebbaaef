package fileimport_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/internal/tool/fileimport"
)

var (
	cutCells = flag.Int("cells", 4000, "of the list that is polled through a cut")
	cutLasts = flag.Duration("cut", 3*time.Hour, "how long that cut lasts")
)

// A list confirms each cell once a window, so to poll it just after each is the costliest case. One shelter in fifty changes each time.
// The full size, which takes over an hour on four busy cores, is
//
//	go test ./internal/tool/fileimport -run PolledThroughACut -v -timeout 0 -cells 40000 -cut 36h
func TestAListThatIsPolledThroughACutCostsTheLinkLittle(t *testing.T) {
	t.Parallel()
	const every, fullCells, fullCut, mostBytes = 10*time.Minute + time.Second, 40_000, 36 * time.Hour, 300e6
	r := &room{Lab: labtest.Start(t, 3, 3, "norvale", "tessaly")}
	f, loader := r.feed(t, outside), r.person(t, "norvale", "day", officer)
	f.name, f.things = "shelters", "county"
	random, rows := rand.New(rand.NewPCG(1, 1)), make([]string, *cutCells/2)
	poll := func() fileimport.Summary {
		for i := range rows {
			if rows[i] == "" || random.IntN(50) == 0 {
				rows[i] = fmt.Sprint(100_000+7*i, []string{",full,0", fmt.Sprint(",open,", 1+random.IntN(500))}[min(1, random.IntN(4))])
			}
		}
		return f.load(loader, fileimport.Now, rows...)
	}
	poll()
	r.Settle()
	satellite, err := linksim.Named("satellite")
	if err == nil {
		err = r.Rewire(t.Context(), satellite)
	}
	if err != nil {
		t.Fatal(err)
	}
	confirmed, polls := 0, int(*cutLasts/every)
	for range polls {
		r.Do("advance", every.String())
		confirmed += poll().Confirmed
	}
	if confirmed < polls**cutCells*9/10 {
		t.Fatalf("%d polls confirmed only %d cells", polls, confirmed)
	}
	healed := time.Now()
	r.Do("heal")
	if _, err := r.Agreement(t.Context(), r.Select("", lab.Store)); err != nil {
		t.Fatal(err)
	}
	meter, _, err := r.Measure(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var sent int64
	for _, link := range meter.Links {
		sent += max(link.Bytes[0], link.Bytes[1])
	}
	each := float64(sent) / float64(confirmed)
	t.Logf("%d confirmations merged in %s, and took %d bytes, or %.1f each with the changes", confirmed, time.Since(healed).Round(time.Second), sent, each)
	// A confirmation costs more in a longer list or cut, so only the full size proves this. journal/lists-and-doubts.md has the sizes that were run.
	if full := each * fullCells * float64(fullCut/every); full > mostBytes {
		t.Errorf("at %.1f bytes a confirmation, %d cells take %.0f MB in %s", each, fullCells, full/1e6, fullCut)
	}
}
