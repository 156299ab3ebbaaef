package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// Two networks pair one road with its segments, and say that another's are its parts, while one of them is in trouble.
// The first segment of each is closed. From then on neither road may be clear, whatever is reported of it or of the other segments.
func TestARoadAndItsSegmentsUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r, seq := w.random, uint64(0)
		if r.IntN(2) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		w.build(pair, small)
		id := func(word string, n int) string { return fmt.Sprintf("road/%s-%d", word, n) } // 0 is the road
		report := func(word string, n int, value string) {
			seq++
			o := client.Observation{Seq: seq, Thing: id(word, n), Attribute: "status", Value: client.Text(value)}
			w.history.sendsOutside(w.networks[min(n, 1)], 1)
			w.must(w.await(2*time.Minute, func() error { return w.networks[min(n, 1)].inspect(o) }))
		}
		words := []string{"same", "part"}
		for _, word := range words {
			for n, value := range []string{"open", "closed", "open", "open"} {
				report(word, n, value)
			}
		}
		for _, turn := range r.Perm(12) {
			n, word := w.networks[turn%2], words[turn/2%2]
			w.inflict(oneOf(r, faults...), w.networks[0], between(r, 0, oneOf(r, time.Second, 8*time.Second)))
			w.must(w.await(2*time.Minute, func() error { return n.say(word, id(word, 1+turn/4), id(word, 0)) }))
			report(word, oneOf(r, 0, 2, 3), "open")
			w.sleep(between(r, 0, 2*time.Second))
		}
		w.faults.Wait()
		for _, n := range w.networks {
			for _, m := range n.allStores() {
				if err := w.await(promised, func() error { return errors.Join(m.showsSegments(n, "same"), m.showsSegments(n, "part")) }); err != nil {
					w.history.broke("P6", "%s: %v", m.name, err)
					return // each further store would be awaited as long
				}
			}
		}
		if err := w.await(promised, w.sameDigests); err != nil {
			w.history.broke("P2", "%s after healing, %v", promised, err)
		}
	})
}

// sameDigests says which store differs from the first in what it holds or shows.
func (w *world) sameDigests() error {
	var first *client.Status
	for _, n := range w.networks {
		for _, m := range n.allStores() {
			status, err := n.status(w.ctx, m)
			if err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
			if first = cmp.Or(first, status); !maps.Equal(status.Observations, first.Observations) || !showTheSame(status, first) {
				return fmt.Errorf("%s has %+v, and the first store %+v", m.name, *status, *first)
			}
		}
	}
	return nil
}

func (n *network) registrar() *client.Client {
	levels := treaty.ExampleLevels(n.name)
	return n.client(trust.Claims{Role: trust.RoleOfficer, Name: "registrar", Authority: "Roads", Level: levels[len(levels)-1]}, n.allStores()...)
}

// inspect saves a report outside the history, whose checks take each id by itself.
func (n *network) inspect(o client.Observation) error {
	receipt, err := n.registrar().Report(n.w.ctx, &client.Batch{Header: client.Header{Boot: "inspections"}, Observations: []client.Observation{o}})
	if err == nil && receipt.Results[0].Error != "" {
		err = errors.New(receipt.Results[0].Error)
	}
	return err
}

func (n *network) say(word, a, b string) error {
	n.w.history.sendsOutside(n, map[string]int64{"same": 2, "part": 4}[word]) // see sameas.Records
	stated, err := n.registrar().Same(n.w.ctx, client.Statement{Say: word, Pairs: [][]string{{a, b}}})
	if err == nil && stated.Results[0].Error != "" {
		err = errors.New(stated.Results[0].Error)
	}
	return err
}

// showsSegments says what is wrong with a store's list of one road and its segments, once it has every statement.
func (m *machine) showsSegments(n *network, word string) error {
	reader, isPart := n.reader(m), word == "part"
	pairs, err := reader.Pairs(n.w.ctx, client.About("road/"+word+"-0"))
	if err != nil {
		return err
	}
	signatures := 0
	for _, p := range pairs.Pairs {
		signatures += len(p.Same) + len(p.Whole)
	}
	if signatures != 6 {
		return fmt.Errorf("the pairs are %+v", pairs.Pairs)
	}
	for at := range 4 {
		page, err := reader.Facts(n.w.ctx, client.About(fmt.Sprintf("road/%s-%d", word, at)))
		if err != nil {
			return err
		} else if len(page.Facts) != 1 {
			return fmt.Errorf("%s-%d has the facts %+v", word, at, page.Facts)
		}
		if f, closed := page.Facts[0], at == 1 || at == 0 && isPart; f.SameAs != nil || f.Hazard != closed || !closed && f.Rank > 0 == isPart {
			return fmt.Errorf("it shows %+v", f)
		}
	}
	return nil
}
