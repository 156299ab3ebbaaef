package store_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/storage/picture"
)

// sender enrols a source, and returns what sends its batches.
func (n *network) sender(w *world, name string) func(boot string, rows ...client.Observation) ([]client.Result, error) {
	c := n.client(n.enrol(client.Enrolment{Name: name, Authority: "public", Level: treaty.ExampleLevel(n.name, 0)}), n.stores...)
	return func(boot string, rows ...client.Observation) ([]client.Result, error) {
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		receipt, err := c.Report(ctx, &client.Batch{Header: client.Header{Boot: boot}, Observations: rows})
		if err != nil {
			return nil, err
		}
		return receipt.Results, nil
	}
}

func TestOneSourceCannotOverloadAThing(t *testing.T) {
	const size, batch = 60_000, 31
	long := strings.Repeat("x", size)
	for name, fill := range map[string]func(o *client.Observation){
		"values":     func(o *client.Observation) { o.Value = client.Text(long) },
		"attributes": func(o *client.Observation) { o.Value, o.Attribute, o.Witness = client.Text(long), o.Witness, "" },
		"citations":  func(o *client.Observation) { o.Cites = []byte(`["` + long + `"]`) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 1)
				w.boot()
				flooder, crew := n.sender(w, "flooder"), n.sender(w, "crew")
				heavy := func(witness, seq int) client.Observation {
					o := client.Observation{Seq: uint64(seq), Thing: thing, Attribute: "remark", Witness: fmt.Sprint("w", witness), Value: client.Text("seen")}
					fill(&o)
					return o
				}
				result := func(results []client.Result, err error) client.Result {
					w.must(err)
					return results[0]
				}
				saved, refusal := 0, client.Result{}
				for step := batch; step > 0 && saved*size < 2*picture.MostLoad; {
					var rows []client.Observation
					for i := range step {
						rows = append(rows, heavy(saved+i, 1))
					}
					if refusal = result(flooder("b", rows...)); refusal.Saved() {
						saved += step
					} else {
						step /= batch
					}
				}
				if load := saved * size; load > picture.MostLoad || load < picture.MostLoad*9/10 || refusal.Retry || !strings.Contains(refusal.Error, "16 MiB") {
					w.Fatalf("%d bytes are saved, and then %q", load, refusal.Error)
				}
				short := client.Observation{Seq: 9, Thing: thing, Attribute: "status", Value: client.Text("closed")}
				elsewhere := heavy(saved, 1)
				elsewhere.Thing += "0"
				for what, r := range map[string]client.Result{
					"a retry":                 result(flooder("b", heavy(0, 1))),
					"a replacement":           result(flooder("b", heavy(1, 2))),
					"a short report":          result(flooder("b", short, heavy(saved, 1))),
					"a report on another":     result(flooder("b", elsewhere)),
					"another source's report": result(crew("b", heavy(0, 1))),
				} {
					if !r.Saved() {
						w.Errorf("%s is refused: %s", what, r.Error)
					}
				}
			})
		})
	}
}

func TestAClosureIsSavedOnAThingThatHasNoRoomForItsShape(t *testing.T) {
	inWorld(t, func(w *world) {
		const size = 1 << 20
		n := w.found("norvale", 1)
		w.boot()
		crew := n.sender(w, "crew")
		send := func(boot int, o client.Observation) client.Result {
			results, err := crew(fmt.Sprint("boot-", boot), o)
			if w.must(err); !results[0].Saved() {
				w.Fatalf("in boot %d it gives %+v", boot, results[0])
			}
			return results[0]
		}
		unplaced := func(r client.Result) bool { return strings.Contains(strings.Join(r.Warnings, ""), "saved without it") }
		row := client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("closed")}
		row.Location = []byte(`{"type":"LineString","coordinates":[` + strings.Repeat("[10,50],[11,51],", size/32) + `[10,50]]}`)
		first, boots := send(0, row), 0
		last := first
		for ; !unplaced(last) && boots*size < 2*picture.MostLoad; last = send(boots, row) {
			boots++
		}
		if load := boots * size; load > picture.MostLoad || load < picture.MostLoad*9/10 {
			w.Fatalf("%d bytes of shapes are saved", load)
		}
		harmless := row
		harmless.Value = client.Text("open")
		if got := send(99, harmless); !unplaced(got) {
			w.Errorf("an all-clear with that shape gives %+v", got)
		}
		cited := client.Observation{Seq: 2, Thing: thing, Attribute: "status", Value: client.Text("closed")}
		cited.Cites = []byte(`["` + strings.Repeat("x", 60_000) + `"]`)
		for i := range size / 60_000 * 2 {
			send(100+i, cited)
			time.Sleep(time.Minute)
		}
		if again := send(0, row); again.ID != first.ID || unplaced(again) {
			w.Errorf("a retry of one with its shape gives %+v", again)
		}
		for boot := range 5 { // which makes room
			send(boot, client.Observation{Seq: 3, Thing: thing, Attribute: "status", Withdrawn: true})
		}
		if again := send(boots, row); again.ID != last.ID {
			w.Errorf("a retry of one without its shape gives %+v", again)
		}
		if later := send(boots+1, row); unplaced(later) {
			w.Errorf("with room again it gives %+v", later)
		}
	})
}

// withLittleForNames founds a network whose stores leave about 2 MiB to a source's names, and 3 to a partner's.
// Names last as long as the process, so its own is used by no other test.
func (w *world) withLittleForNames(stores int) *network {
	var err error
	w.budget, err = budget.New(56 << 20)
	w.must(err)
	return w.found("n"+strings.ToLower(rand.Text()), stores)
}

func TestASourcesNamesTakeOnlyTheirShareOfMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLittleForNames(1)
		w.boot()
		flooder, crew := n.sender(w, "flooder"), n.sender(w, "crew")
		rows := make([]client.Observation, 200)
		var last client.Result
		for batch := 0; batch < 50 && last.Error == ""; batch++ {
			for i := range rows {
				rows[i] = client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("open"), Witness: fmt.Sprint(batch, "/", i)}
			}
			results, err := flooder("first", rows...)
			w.must(err)
			last = results[len(rows)-1]
		}
		most, _ := w.budget.ForNames()
		if held := record.Footprint(n.name, "flooder"); held < most || held > most+1000 || !last.Retry {
			w.Fatalf("its names take %d bytes of %d, and the last row gives %+v", held, most, last)
		}
		row := rows[0]
		row.Seq, row.Witness = 2, "0/0"
		saved := func(results []client.Result, err error) bool { return err == nil && results[0].Saved() }
		if known, fresh, other := saved(flooder("first", row)), saved(flooder("second", row)), saved(crew("second", row)); !known || fresh || !other {
			w.Errorf("saved: a known witness's %t, a new boot's %t, another source's %t", known, fresh, other)
		}
		row.Value = client.Text("closed")
		closures := 0
		for closures < 1000 && saved(flooder(fmt.Sprint("boot-", closures), row)) {
			closures++
		}
		if time.Sleep(2 * time.Second); closures == 0 || closures > 200 || !saved(flooder("last", row)) {
			w.Errorf("the closures of %d new boots are saved at once, and the next must be after a wait", closures)
		}
	})
}

func TestAPartnerWaitsOnceItsNamesTakeTheirShareOfMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.withLittleForNames(1), w.withLittleForNames(1)
		w.link(home, partner)
		w.boot()
		partner.populate(1)
		w.await(time.Minute, home.holds(counts{partner.name: 1}))
		// Unpacking a block does this, even if the block is then refused.
		for i := 0; record.Footprint(partner.name, "") < 4<<20; i++ {
			record.Intern(partner.name, fmt.Sprint("source-", i), "b", "public", "none")
		}
		w.await(time.Minute, home.raised("account_full", true))
		partner.populate(1)
		home.populate(1)
		time.Sleep(time.Minute)
		w.must(home.holds(counts{partner.name: 1, home.name: 1})())
	})
}

func TestWhatHomeSavesOfTwoHubsReachesThePartner(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.withLittleForNames(1), w.withLittleForNames(1)
		w.link(home, partner)
		w.boot()
		rows, saved := make([]client.Observation, 200), 0
		for _, name := range []string{"east", "west", "north"} {
			hub := home.sender(w, name)
			for before := -1; saved > before; {
				before = saved
				for i := range rows {
					rows[i] = client.Observation{Seq: 1, Thing: thing, Attribute: "remark", Value: client.Text("seen"), Witness: fmt.Sprint(saved + i)}
				}
				results, err := hub("b", rows...)
				w.must(err)
				saved += len(slices.DeleteFunc(results, func(r client.Result) bool { return r.Retry }))
			}
		}
		most, ofNetwork := w.budget.ForNames()
		taken := func(hub string) int64 { return record.Footprint(home.name, hub) }
		if first, all := taken("east"), taken("east")+taken("west")+taken("north"); first < most*9/10 || all < ofNetwork*8/10 {
			w.Errorf("the first hub is put off at %d bytes of %d, and all three at %d of %d", first, most, all, ofNetwork)
		}
		time.Sleep(time.Minute)
		_, err := home.sender(w, "crew")("b", client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("open")})
		w.must(err)
		w.await(time.Minute, partner.holds(counts{home.name: int64(saved + 1)}))
	})
}

func TestManySourcesGetLessOfAFactAsItGrows(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLittleForNames(1)
		w.boot()
		const sources, most = 4, 56 << 20 >> 12
		rows, saved := make([]client.Observation, 2000), 0
		for source := range sources {
			for desk := n.sender(w, fmt.Sprint("desk-", source)); ; saved += len(rows) {
				for i := range rows {
					rows[i] = client.Observation{Seq: uint64(saved + i), Thing: thing, Attribute: "remark", Value: client.Text("seen"), Bulletin: fmt.Sprint("office/", saved+i)}
				}
				results, err := desk("b", rows...)
				if w.must(err); results[0].Retry {
					break
				}
			}
		}
		if saved > 3*most {
			w.Errorf("%d sources have %d claims standing", sources, saved)
		}
	})
}

func TestVeryManySourcesCannotPileClaimsOnAFact(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLittleForNames(1)
		w.boot()
		const sources, most = 60, 56 << 20 >> 12
		rows, saved := make([]client.Observation, 1000), 0
		for source := range sources {
			for i := range rows {
				rows[i] = client.Observation{Seq: uint64(i), Thing: thing, Attribute: "status", Value: client.Text("open"), Bulletin: fmt.Sprint("office/", source, "-", i)}
			}
			if source == sources-10 {
				time.Sleep(2 * time.Minute) // the store forgets what it was told
			}
			results, err := n.sender(w, fmt.Sprint("desk-", source))("b", rows...)
			if w.must(err); !results[0].Saved() {
				w.Errorf("the first report of source %d gives %+v", source, results[0])
			}
			saved += len(slices.DeleteFunc(results, func(r client.Result) bool { return r.Retry }))
		}
		if saved > 5*most/2 {
			w.Errorf("%d sources have %d claims standing", sources, saved)
		}
		for i := range rows {
			rows[i].Bulletin = ""
		}
		results, err := n.sender(w, "crew")("b", rows...)
		if w.must(err); slices.ContainsFunc(results, func(r client.Result) bool { return !r.Saved() }) {
			w.Error("a crew's own readings are put off")
		}
	})
}

func TestASourceThatHasPiledClaimsOnAFactCanStillCloseIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withLittleForNames(1)
		w.boot()
		desk, rows := n.sender(w, "desk"), make([]client.Observation, 2000)
		for batch, full := 0, false; !full; batch++ {
			for i := range rows {
				seq := batch*len(rows) + i
				rows[i] = client.Observation{Seq: uint64(seq), Thing: thing, Attribute: "status", Value: client.Text("open"), Bulletin: fmt.Sprint("office/", seq)}
			}
			results, err := desk("b", rows...)
			w.must(err)
			full = results[0].Retry
		}
		rows[0].Value = client.Text("closed")
		results, err := desk("b", rows[:2]...)
		if w.must(err); !results[0].Saved() || !results[1].Retry {
			w.Errorf("a closure and an all-clear give %+v", results)
		}
	})
}

func TestOneSourceCannotPileClaimsOnAFact(t *testing.T) {
	for name, c := range map[string]struct {
		fill    func(o *client.Observation)
		piledUp bool
	}{
		"bulletins":      {func(o *client.Observation) { o.Bulletin = fmt.Sprint("office/", o.Seq) }, true},
		"reused numbers": {func(o *client.Observation) { o.Seq = 1 }, true},
		"readings":       {func(*client.Observation) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.withLittleForNames(3)
				w.boot()
				flooder, crew := n.sender(w, "flooder"), n.sender(w, "crew")
				const most = 56 << 20 >> 12
				rows, saved := make([]client.Observation, 2000), 0
				var last client.Result
				for ; saved < 2*most; saved += len(rows) {
					for i := range rows {
						rows[i] = client.Observation{Seq: uint64(saved + i), Thing: thing, Attribute: "remark", Value: client.Text(fmt.Sprint("seen ", saved+i))}
						c.fill(&rows[i])
					}
					results, err := flooder("b", rows...)
					if w.must(err); !results[0].Saved() {
						last = results[0]
						break
					}
				}
				if last.Retry != c.piledUp || saved < most {
					w.Fatalf("%d are saved, and then %+v", saved, last)
				}
				other := client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("closed")}
				mixed, err := flooder("b", rows[0], other)
				w.must(err)
				crews, err := crew("b", rows[0])
				if w.must(err); mixed[0].Saved() == c.piledUp || !mixed[1].Saved() || !crews[0].Saved() {
					w.Errorf("its reports on that fact and another give %+v, and another source's %+v", mixed, crews)
				}
			})
		})
	}
}
