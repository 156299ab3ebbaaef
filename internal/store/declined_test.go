package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// bootWithOptionalMeters is boot under a treaty that lets a member decline the kind meter.
func (w *world) bootWithOptionalMeters() {
	var all []*admin.Network
	for _, n := range w.networks {
		all = append(all, n.operator)
	}
	w.must(admin.Agree(nil, all...))
	text, err := all[0].Draft()
	w.must(err)
	w.must(admin.Agree(bytes.Replace(text, []byte("\nurgent = "), []byte("\noptional = [\"meter\"]\nurgent = "), 1), all...))
	for _, n := range w.networks {
		n.start()
	}
}

func (n *network) declineMeters(declined bool) {
	doc, err := metadata.NewDecline(n.state(), n.operator.Root, "meter", declined)
	n.must(err)
	n.publish(doc)
}

func (n *network) saveMeters(count int, value string) {
	var records []record.Record
	for i := range count {
		records = append(records, n.report("head-end", 3, fmt.Sprint("meter/", i), value))
	}
	n.save(records...)
}

func TestAMemberThatDeclinesAKindFetchesNoneOfIt(t *testing.T) {
	for _, shape := range []string{"mesh", "star"} {
		t.Run(shape, func(t *testing.T) {
			inWorld(t, func(w *world) {
				hub, utility, county := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 3)
				w.link(utility, hub)
				if w.link(county, hub); shape == "mesh" {
					w.link(county, utility)
				}
				w.bootWithOptionalMeters()
				county.declineMeters(true)
				time.Sleep(30 * time.Second)
				utility.saveMeters(300, "closed")
				utility.populate(5)
				county.saveMeters(1, "open")
				w.await(time.Minute, county.imported(utility, utility.now()))
				time.Sleep(time.Minute)
				w.must(county.holds(counts{utility.name: 5, county.name: 1})())
				w.must(hub.holds(counts{utility.name: 305, county.name: 1})())
				if f := county.fact("meter/0"); f.Clear || !f.Partial || !strings.Contains(f.Sentence, "not held") || !slices.Equal(f.NotHeld, []string{"meter"}) {
					w.Errorf("of its own report it says %+v", f)
				}
				for _, path := range []string{"/v1/fact?thing=meter/7&attribute=status", "/v1/thing?thing=Meter/7"} {
					if status, body := county.get(county.stores[0], path); status != 404 || !strings.Contains(body, "not held") {
						w.Errorf("%s gives %d, %s", path, status, body)
					}
				}
				for _, path := range []string{"/v1/status", "/v1/facts?kind=meter", "/v1/contested", "/v1/totals?kind=meter"} {
					if _, body := county.get(county.stores[0], path); !strings.Contains(body, `"not_held":["meter"]`) {
						w.Errorf("%s gives %s", path, body)
					}
				}

				county.declineMeters(false)
				w.await(2*time.Minute, func() error {
					if f := county.fact("meter/0"); f.Clear {
						w.Fatalf("it says %q", f.Sentence)
					}
					return county.marks("meter/0", false)()
				})
				w.must(county.holds(counts{utility.name: 305, county.name: 1})())
				w.await(time.Minute, onePicture(w.networks...))
			})
		})
	}
}

func TestAHubThatDeclinesAKindStillCarriesIt(t *testing.T) {
	inWorld(t, func(w *world) {
		row := []*network{w.found("norvale", 1), w.found("tessaly", 3), w.found("ostia", 1), w.found("aldmoor", 1)}
		for i := range row[1:] {
			w.link(row[i], row[i+1])
		}
		w.bootWithOptionalMeters()
		row[1].declineMeters(true)
		time.Sleep(30 * time.Second)
		row[0].saveMeters(300, "open")
		w.await(3*time.Minute, row[3].imported(row[0], row[0].now()))
		w.must(row[3].holds(counts{row[0].name: 300})())
		w.must(row[1].marks("meter/0", true)())
	})
}

// Members decline and accept while links come and go. Every meter is closed by the utility, and has an all-clear from each of the others.
func TestADeclinedKindIsNeverClearWhereItsClosureIsOwed(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				hub, utility, county := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
				w.link(utility, hub)
				w.link(county, hub)
				w.bootWithOptionalMeters()
				var closedBy []time.Time
				for step := range 16 {
					thing, reader := fmt.Sprint("meter/", step), []*network{hub, county}[random.IntN(2)]
					utility.save(utility.report("head-end", 4, thing, "closed"))
					closedBy = append(closedBy, utility.now())
					hub.save(hub.report("crew", 2, thing, "open"))
					county.save(county.report("crew", 2, thing, "open"))
					if random.IntN(3) > 0 {
						reader.declineMeters(random.IntN(2) == 0)
					} else {
						w.cut([]*network{utility, county}[random.IntN(2)], hub, []memnet.Cut{memnet.Whole, memnet.Whole, memnet.Reset}[random.IntN(3)])
					}
					for range 1 + random.IntN(12) {
						time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
						for i, by := range closedBy {
							if f := reader.fact(fmt.Sprint("meter/", i)); !f.Partial && !f.Hazard && f.Imports[utility.name].AsOf != nil && f.Imports[utility.name].AsOf.After(by) {
								w.Fatalf("step %d: %s says of meter/%d: %s", step, reader.name, i, f.Sentence)
							}
						}
					}
				}
				for _, n := range []*network{utility, county} {
					w.cut(n, hub, memnet.Whole)
				}
				hub.declineMeters(false)
				county.declineMeters(false)
				w.await(2*time.Minute, county.marks("meter/0", false))
				w.await(2*time.Minute, onePicture(w.networks...))
			})
		})
	}
}
