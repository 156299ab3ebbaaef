package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/platform/budget"
)

// saveLinks saves a sole network's statements on some pairs.
func (n *network) saveLinks(pairs ...[2]string) {
	var statements []record.Record
	stamped := n.report("chief", 4, "", "")
	for _, pair := range pairs {
		for end, id := range pair {
			r := sameas.Record(id, pair[1-end], "same", 1)
			r.Teller, r.Stamp = stamped.Teller, stamped.Stamp
			statements = append(statements, r)
		}
	}
	n.save(statements...)
}

func (w *world) small(stores int) *network {
	n := w.found("norvale", stores)
	var err error
	n.budget, err = budget.New(256 << 20)
	w.must(err)
	w.boot()
	return n
}

// The model is that a pair is judged as one unless either id has over 1 MiB standing. Together the pairs are more than a batch.
func TestLinkedIDsWithLongValuesAreListedAsTheyAreRead(t *testing.T) {
	const pairs, size = 30, 60_000
	inWorld(t, func(w *world) {
		a, rng := w.small(4), rand.New(rand.NewPCG(1, 57))
		id := func(pair, end int) string { return fmt.Sprintf("road/%c%02d", "ab"[end], pair) }
		write := func(thing string, count int, length int) {
			var records []record.Record
			for k := range count {
				r := a.report("crew", 2, thing, fmt.Sprint(thing, k, strings.Repeat("x", length)))
				r.Attribute = fmt.Sprint("note_", thing[5:6], k)
				records = append(records, r)
			}
			a.save(records...)
		}
		heavy := make([]bool, pairs)
		for pair := range pairs {
			for end := range 2 {
				count := []int{10, 12, 14, 14, 14, 24}[rng.IntN(6)]
				write(id(pair, end), count, size)
				heavy[pair] = heavy[pair] || count*size > 1<<20
				a.save(a.report("crew", 2, id(pair, end), "open"))
			}
			a.saveLinks([2]string{id(pair, 0), id(pair, 1)})
		}
		check := func() {
			time.Sleep(5 * time.Second)
			for n := range 2 * pairs {
				thing, api := id(n/2, n%2), a.at(a.stores[1])
				page, err := api.Facts(w.Context(), client.Param("thing", thing), client.Param("attribute", "status,note_"+thing[5:6]+"0"))
				w.must(err)
				read := a.fact(thing)
				if len(page.Facts) != 2 || page.Facts[1].Clear != read.Clear || read.Clear == heavy[n/2] || (read.SameAs == nil) != heavy[n/2] || (read.Rank > 0) != heavy[n/2] {
					w.Fatalf("%s (heavy: %v) has %d rows, and reads %+v", thing, heavy[n/2], len(page.Facts), read.Summary)
				}
				note, err := api.Fact(w.Context(), thing, page.Facts[0].Attribute)
				if w.must(err); note.Value != page.Facts[0].Value || len(note.Value.Text) < size && heavy[n/2] {
					w.Fatalf("%s has a note of %d bytes, and lists %d", thing, len(note.Value.Text), len(page.Facts[0].Value.Text))
				}
			}
		}
		check()
		for pair := range pairs { // shorter values replace the long ones
			if heavy[pair] {
				write(id(pair, 0), 24, 0)
				write(id(pair, 1), 24, 0)
			}
			heavy[pair] = false
		}
		check()
	})
}

// The pairs of three ids lie far apart in the file, and the first two open the closed id only with the last.
func TestADryRunInPartsOpensWhatItWouldWhole(t *testing.T) {
	const chains = 60
	inWorld(t, func(w *world) {
		a := w.small(1)
		pairs := make([][]string, 3*chains)
		for n := range chains {
			closed, middle, open := fmt.Sprint("road/a", n), fmt.Sprint("road/b", n), fmt.Sprint("road/c", n)
			records := []record.Record{a.report("volunteer", 0, closed, "closed"), a.report("engineer", 4, open, "open")}
			for k := range 5 {
				r := a.report("crew", 2, middle, fmt.Sprint(n, k, strings.Repeat("x", 60_000)))
				r.Attribute = fmt.Sprint("note_", k)
				records = append(records, r)
			}
			a.save(records...)
			pairs[n], pairs[chains+n], pairs[2*chains+n] = []string{closed, middle}, []string{middle, open}, []string{closed, open}
		}
		time.Sleep(5 * time.Second)
		officer := a.officer()
		opens := func(pairs ...[]string) (all []string) {
			stated, err := officer.Same(w.Context(), client.Statement{Say: "same", Pairs: pairs, DryRun: true})
			w.must(err)
			for _, r := range stated.Results {
				all = append(all, fmt.Sprint(r.Opens))
			}
			return all
		}
		together := opens(pairs...)
		for n := range chains {
			if alone := opens(pairs[n], pairs[chains+n], pairs[2*chains+n]); alone[0] == "[]" || alone[0] != together[n] || alone[1] != together[chains+n] || alone[2] != together[2*chains+n] {
				w.Fatalf("chain %d opens %v by itself, and %v, %v and %v with the others", n, alone, together[n], together[chains+n], together[2*chains+n])
			}
		}
	})
}
