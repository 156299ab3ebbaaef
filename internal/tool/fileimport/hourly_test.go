package fileimport_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/client"
)

// A day of hourly lists has shelters come, go, fill and close, cells left blank, and rows whose times lag or are left alone.
func TestADayOfListsThatNobodyContradictsQueuesNothing(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	const ids = "ABCDEF"
	type kind struct {
		issuer string
		edits  [][]string
	}
	together(t, map[string]kind{
		"own": {"self", nil}, "own timed": {"self", [][]string{timedRows, noGoneValue}}, "own log": {"self", [][]string{partial, timedRows}},
		"outside": {outside, nil}, "outside timed": {outside, [][]string{timedRows}}, "outside blanks": {outside, [][]string{timedRows, noGoneValue}},
		"outside partial": {outside, [][]string{partial}}, "outside log": {outside, [][]string{partial, timedRows}},
	}, func(t *testing.T, c kind) {
		f, random := r.feed(t, c.issuer), rand.New(rand.NewPCG(xxh3.HashString(t.Name()), *firstSeed))
		for _, edits := range c.edits {
			f = f.with(edits...)
		}
		loaders := []*client.Client{r.day, r.night, r.junior, r.chief}
		if c.issuer != "self" {
			loaders = append(loaders, r.partner, r.partner)
		}
		cells, updated := map[rune]string{}, map[rune]float64{}
		for hours := 24.0; hours > 0; hours-- {
			rows := []string{"Z,open,9," + monday}
			for _, id := range ids {
				if cells[id] == "" || random.IntN(3) == 0 {
					cells[id] = []string{"open,80", "open,40", "open,39", "open,5", "open,", "full,0", "closed,0", "closed,", ",7"}[random.IntN(9)]
					if at := hours + 3*random.Float64(); updated[id] == 0 || at < updated[id] && random.IntN(3) > 0 {
						updated[id] = at
					}
				}
				if random.IntN(6) > 0 {
					rows = append(rows, fmt.Sprintf("%c,%s,%s", id, cells[id], hoursAgo(updated[id]).Format(time.RFC3339)))
				}
			}
			f.load(loaders[random.IntN(len(loaders))], hoursAgo(hours).Format(time.RFC3339), rows...)
			f.crossed(ids + "Z")
			f.queuesNothing(ids + "Z")
		}
	})
}
