package column

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

// cellsOf returns those of each page of a body up to the first that fails. It lets spoil change the tokens and bits of each.
func cellsOf(body []byte, n int, portable bool, spoil func(*reader)) (pages [][]cell) {
	d := &decoder{portable: portable}
	if checkBody(body, n) != nil || body[0] != formatColumns || d.begin("a", body[1:], n) != nil {
		return nil
	}
	for i := range d.pages {
		if d.open(d.nextPage(i), pageStreams, d.pages[i].records); d.err != nil {
			break
		}
		if spoil(&d.reader); !d.readOpened(i) {
			break
		}
		pages = append(pages, append(slices.Clone(d.cells), cell{value: int64(d.bit)}))
	}
	return pages
}

func kernelsAgree(body []byte, n int, spoil func(*reader)) (agree, read bool) {
	want := cellsOf(body, n, true, spoil)
	return slices.EqualFunc(cellsOf(body, n, false, spoil), want, slices.Equal), len(want) > 0
}

// Damage to a body seldom gets past its entropy codes, so this damages what they unpack to.
func TestKernelsAgreeWithTheLoops(t *testing.T) {
	t.Parallel()
	sets := [][]record.Record{smallStorm(storm.Reference)[:5000]}
	for seed := range uint64(20) {
		sets = append(sets, awkward(seed, 100+int(seed%4)*1000))
	}
	survived := 0
	for i, records := range sets {
		body := Encode(records)
		for seed := range uint64(150) {
			agree, read := kernelsAgree(body, len(records), func(r *reader) {
				random := rand.New(rand.NewPCG(seed, 0))
				b := [][]byte{r.tokens[:slices.Max(r.end[:])], r.raw[:r.rawBits/8]}[seed%2]
				for n := seed % 5; n > 0 && len(b) > 0; n-- {
					b[random.IntN(len(b))] ^= 1 << random.IntN(8)
				}
			})
			if !agree {
				t.Fatalf("they differ on set %d with damage %d", i, seed)
			} else if read && seed%5 > 0 {
				survived++
			}
		}
	}
	if survived < 100 {
		t.Errorf("only %d damaged bodies could be read", survived)
	}
}
