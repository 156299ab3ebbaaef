package store_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

var pastSeeds = flag.Uint64("past.seeds", 3, "how many histories TestEveryStoreTellsThePastAsItWas tries")

// crowdedThings lie in three partitions, so that their small blocks are soon joined.
var crowdedThings = func() (things []string) {
	for i := 0; len(things) < 24; i++ {
		if thing := fmt.Sprint([]string{"road/", "bridge/"}[i%2], i); record.PartitionOf(thing) < 3 {
			things = append(things, thing)
		}
	}
	return things
}()

// plainPicture judges some records, with no logs and no checkpoints.
func plainPicture(policy *verdict.Policy, lists ...[]record.Record) map[string]answer.State {
	p, states := picture.New(policy).Partition(0), map[string]answer.State{}
	for _, r := range slices.Concat(lists...) {
		p.Apply([]record.Record{r})
	}
	p.Read(func(v picture.View) {
		for row := range v.Facts(picture.Filter{}) {
			states[row.Summary().Thing] = new(row.Summary()).State()
		}
	})
	return states
}

// exported returns the status and value of each thing in an export.
func exported(c *client.Client, w *world, options ...client.ReadOption) (map[string]string, error) {
	var file bytes.Buffer
	if _, err := c.Export(w.Context(), &file, "csv", append(options, client.WithHomeOnly())...); err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(file.String(), "\ufeff"))).ReadAll()
	said := map[string]string{}
	for _, row := range rows[min(1, len(rows)):] {
		cell := func(name string) string { return row[slices.Index(rows[0], name)] }
		said[cell("thing")] = cell("status") + " " + cell("value")
	}
	return said, err
}

// Norvale hears of Aldmoor through Tessaly. Its link is cut and flaps, and its disks are replaced.
func TestEveryStoreTellsThePastAsItWas(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 47))
				if seed%3 == 1 {
					w.lingering(25 * time.Second)
				}
				a, b, c := w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1)
				w.link(a, b)
				w.link(b, c)
				w.boot()
				var held, abroad []record.Record
				total := counts{}
				write := func(n *network, to *[]record.Record) {
					r := n.report(fmt.Sprint("crew-", rng.IntN(2)), 2+rng.IntN(2), crowdedThings[rng.IntN(len(crowdedThings))], []string{"open", "closed"}[rng.IntN(2)])
					n.save(r)
					*to = append(*to, r)
					total[n.name]++
				}
				known, changes := map[time.Time]map[string]answer.State{}, map[string][2]map[string]answer.State{}
				note := func() {
					time.Sleep(3 * time.Second)
					w.leapt.Add(int64(40 * time.Second))
					time.Sleep(7 * time.Second)
					w.leapt.Add(int64(20 * time.Second))
					time.Sleep(3 * time.Second)
					known[a.now()] = plainPicture(a.stores[0].Store.Policy(), held)
					time.Sleep(2 * time.Second)
				}
				replaceDisk := func() {
					m := a.stores[1+rng.IntN(2)]
					m.stop()
					m.disk = memdisk.New(2, time.Millisecond)
					a.launch(m, a.operator.State.Documents())
					w.await(time.Minute, func() error { return map[bool]error{false: fmt.Errorf("%s is not ready", m.name)}[m.Store.Ready()] })
				}
				for round := range 2 {
					for range 130 {
						write([]*network{a, b, b, b, b, c}[rng.IntN(6)], &held)
						time.Sleep(20 * time.Millisecond)
					}
					w.await(2*time.Minute, a.holds(total))
					note()
					w.cut(a, b, memnet.Reset)
					time.Sleep(20 * time.Second)
					home, cut := len(held), a.now()
					for flap := range 1 + rng.IntN(2) {
						for range 30 {
							write(a, &held)
							write([]*network{b, c}[rng.IntN(2)], &abroad)
						}
						if flap == 0 {
							note()
							w.leap(time.Hour)
							continue
						}
						w.cut(a, b, memnet.Whole)
						for a.stores[0].Store.Routes.Link(b.name) != "up" { // the cut must come before the network has caught up
							time.Sleep(100 * time.Microsecond)
						}
						w.cut(a, b, memnet.Reset)
					}
					for range 30 {
						write([]*network{b, c}[rng.IntN(2)], &abroad)
					}
					if round == 0 {
						replaceDisk()
					}
					w.cut(a, b, memnet.Whole)
					before := held[:len(held):len(held)]
					if held, abroad = append(before, abroad...), nil; seed%3 == 1 {
						time.Sleep(5 * time.Second)
						note() // on the summaries
					}
					w.await(3*time.Minute, a.holds(total))
					w.await(time.Minute, func() error {
						page, err := a.api().Merges(w.Context())
						if err != nil || len(page.Merges) < 2 || slices.ContainsFunc(page.Merges, func(m answer.Merge) bool { return m.Ended == nil }) || page.Merges[1].Linked.Before(cut) {
							return fmt.Errorf("after %d records at home, the merges are %+v, %w", home, page, err)
						}
						policy := a.stores[0].Store.Policy()
						for i, m := range page.Merges[:2] {
							without, with := before, held
							if other := page.Merges[1-i]; other.Ended.Before(m.Linked) { // they are told apart
								without = append(without, slices.DeleteFunc(slices.Clone(held[len(before):]), func(r record.Record) bool { return r.Teller.Network == m.Network })...)
							} else if m.Ended.Before(*other.Ended) {
								with = append(before, a.comeBy(m, other.Network, held[len(before):])...)
							}
							changes[m.ID] = [2]map[string]answer.State{plainPicture(policy, without), plainPicture(policy, with)}
						}
						return nil
					})
					note()
				}
				replaceDisk()
				for down := range a.stores {
					a.stores[down].stop()
					time.Sleep(3 * time.Second)
					api := a.client(a.operator.OperatorToken(), a.stores[(down+1)%3])
					for i, at := range slices.SortedFunc(maps.Keys(known), time.Time.Compare) {
						// The second time came before a disk was replaced, and that alone knew how long nothing had come.
						checkKnownAt(w, api, at, known[at], crowdedThings[rng.IntN(len(crowdedThings))], i%3 == down, i != 1)
					}
					for id, want := range changes {
						checkChanges(w, api, id, want[0], want[1])
					}
					a.launch(a.stores[down], a.operator.State.Documents())
					time.Sleep(5 * time.Second)
				}
			})
		})
	}
}

// comeBy returns what had come of a backlog at a merge's end, which does not wait for another network's reports.
// Of those, each partition had as many of the first as its arrivals count.
func (n *network) comeBy(m answer.Merge, other string, backlog []record.Record) (come []record.Record) {
	left := map[record.Partition]int64{}
	for _, r := range backlog {
		p := record.PartitionOf(r.Thing)
		if _, asked := left[p]; !asked {
			var journal answer.Arrivals
			_, body := n.get(n.stores[0], "/v1/arrivals?thing="+r.Thing+"&to="+m.Ended.Add(time.Millisecond).Format(time.RFC3339Nano))
			n.must(json.Unmarshal([]byte(body), &journal))
			for _, a := range journal.Arrivals { // of the last hour, and the cut began before that
				left[p] += a.Records[other] + a.Summarised[other]
			}
		}
		if r.Teller.Network == other {
			if left[p]--; left[p] < 0 {
				continue
			}
		}
		come = append(come, r)
	}
	n.Logf("%d of %d records had come when the merge with %s ended", len(come), len(backlog), m.Network)
	return come
}

func checkKnownAt(w *world, api *client.Client, at time.Time, want map[string]answer.State, proven string, export, sure bool) {
	for _, thing := range crowdedThings {
		f, err := api.Fact(w.Context(), thing, "status", client.KnownAt(at))
		if was, reported := want[thing]; !reported && !client.NotFound(err) || reported && (err != nil || f.State() != was || f.Known.Unsure && (sure || f.Clear)) {
			w.Fatalf("at %s, %s was %+v, and is said to have been %+v, %v", at, thing, was, f, err)
		}
	}
	if was, reported := want[proven]; reported {
		var bundle bytes.Buffer
		w.must(api.Evidence(w.Context(), &bundle, proven, client.KnownAt(at)))
		if c, err := evidence.Verify(bundle.Bytes()); err != nil || c.Verdicts[0].State() != was || !c.Known.At.Equal(at) {
			w.Fatalf("at %s, %s was %+v, and its evidence gives %+v, %v", at, proven, was, c, err)
		}
	}
	if export {
		got, err := exported(api, w, client.KnownAt(at))
		if err != nil || !maps.EqualFunc(got, want, func(said string, was answer.State) bool { return said == was.Status+" "+was.Value.String() }) {
			w.Fatalf("the export of %s is %v, %v; want %v", at, got, err, want)
		}
	}
}

func checkChanges(w *world, api *client.Client, id string, before, after map[string]answer.State) {
	got, want, cleared := map[string][2]answer.State{}, map[string][2]answer.State{}, 0
	after = maps.Clone(after)
	for thing := range before {
		if _, remains := after[thing]; !remains {
			after[thing] = answer.Unreported
		}
	}
	for thing, now := range after {
		was, reported := before[thing]
		if !reported {
			was = answer.Unreported
		}
		if was.Value != now.Value || was.Status != now.Status || was.Queued != now.Queued {
			want[thing] = [2]answer.State{was, now}
		}
		if was.Hazard && !now.Hazard && !now.Queued {
			cleared++
		}
	}
	var listed []string
	totals := map[int]bool{}
	for cursor, more := "", true; more; {
		page, err := api.MergeChanges(w.Context(), id, nil, client.Limit(5), client.Cursor(cursor))
		w.must(err)
		for _, f := range page.Facts {
			if (len(got) < cleared) != (f.Change == answer.ChangeCleared) {
				w.Errorf("change %d of %d is %+v, though %d of %d are closures that were cleared", len(got), page.Total, f, cleared, len(want))
			}
			for _, id := range append(f.SameAs, f.Thing) {
				if _, again := got[id]; again {
					w.Errorf("%s is listed again, in %+v", id, f)
				}
				got[id] = [2]answer.State{f.Before, f.After}
			}
			listed, totals[int(page.Total)] = append(listed, f.Thing), true
		}
		cursor, more = page.Next, page.Next != ""
	}
	if len(totals) != 1 || !totals[len(listed)] {
		w.Errorf("the pages of %d changes give the totals %v", len(listed), totals)
	}
	roads := slices.DeleteFunc(listed, func(thing string) bool { return record.KindOf(thing) != "road" })
	if page, err := api.MergeChanges(w.Context(), id, nil, client.Limit(2), client.Param("kind", "road")); err != nil || int(page.Total) != len(roads) || len(page.Facts) != min(2, len(roads)) {
		w.Errorf("of %d roads' changes, the first page is %+v, %v", len(roads), page, err)
	}
	if !maps.Equal(got, want) || len(want) == 0 {
		w.Fatalf("merge %s changed\n%+v, want\n%+v", id, got, want)
	}
}

func TestThePastSaysWhatItCannotKnow(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		time.Sleep(5 * time.Second)
		empty := a.now()
		time.Sleep(3 * time.Second)
		a.save(a.report("crew", 2, thing, "open"))
		time.Sleep(3 * time.Second)
		open := a.now()
		time.Sleep(3 * time.Second)
		a.save(a.report("crew", 2, thing, "closed"))
		justClosed := a.now()
		time.Sleep(3 * time.Second)
		closed := a.now()
		time.Sleep(3 * time.Second)
		w.must(a.stores[0].Store.Revoke(w.Context(), "crew", true, true))
		w.leap(200 * time.Hour)
		at := func(t time.Time) *client.Fact {
			f, err := a.api().Fact(w.Context(), thing, "status", client.KnownAt(t))
			w.must(err)
			return f
		}
		if f := at(open); !f.Clear || f.Overdue || f.Known.Unsure || f.PolicyVersion == a.status().PolicyVersion {
			w.Errorf("while it was open and its source was trusted, it was %+v", f)
		}
		if f := at(justClosed); f.Clear || !f.Known.Unsure && !f.Hazard {
			w.Errorf("just after its closure, it was %+v", f)
		}
		if f := at(closed); !f.Hazard || a.fact(thing).Hazard {
			w.Errorf("before the revocation, it was %+v", f)
		}
		for when, want := range map[time.Time]int{empty: http.StatusNotFound, empty.Add(-time.Hour): http.StatusBadRequest, a.now().Add(time.Hour): http.StatusBadRequest} {
			for _, route := range []string{"fact?attribute=status&", "evidence?"} {
				if status, body := a.get(a.stores[0], "/v1/"+route+"thing="+thing+"&known_at="+when.Format(time.RFC3339Nano)); status != want {
					w.Errorf("%s at %s gives %d: %s", route, when, status, body)
				}
			}
		}
	})
}

// Stores die between any two pages. One follower takes every change, and another only the roads' alerts.
func TestACursorOutlivesItsStore(t *testing.T) {
	inWorld(t, func(w *world) {
		const facts = 3000
		rng := rand.New(rand.NewPCG(1, 47))
		a, b := w.pair(3)
		a.populate(facts)
		held, hazards, cursors, sent := map[answer.Key]answer.Summary{}, map[answer.Key]bool{}, [2]string{}, 0
		page := func(limit int) (more bool) {
			all, err := a.api().Changes(w.Context(), client.Cursor(cursors[0]), client.Limit(limit))
			w.must(err)
			alerts, err := a.api().Changes(w.Context(), client.Cursor(cursors[1]), client.Limit(limit), client.Param("on", "hazard,cleared"), client.Param("kind", "road"))
			w.must(err)
			for _, f := range all.Facts {
				held[f.Key] = f
			}
			for _, f := range alerts.Facts {
				if hazards[f.Key] = f.Hazard; f.Before == nil || f.Before.Hazard == f.Hazard || record.KindOf(f.Thing) != "road" {
					w.Fatalf("an alert is %+v, and was %+v", f, f.Before)
				}
			}
			cursors, sent = [2]string{all.Cursor, alerts.Cursor}, sent+len(all.Facts)
			return all.More || alerts.More
		}
		for page(1000) {
		}
		written, total := 0, counts{a.name: facts}
		sent = 0
		for round := range 9 {
			for range 60 {
				n := []*network{a, a, b}[rng.IntN(3)]
				n.save(n.report("crew", 2, fmt.Sprint("road/", 2*rng.IntN(50)), []string{"open", "closed"}[rng.IntN(2)]))
				written++
				total[n.name]++
			}
			w.await(time.Minute, a.holds(total))
			for range rng.IntN(4) {
				page(1 + rng.IntN(9))
			}
			m := a.stores[round%3]
			m.stop()
			for page(7) {
			}
			list, err := a.api().Facts(w.Context(), client.Limit(facts))
			w.must(err)
			for _, f := range list.Facts {
				if !reflect.DeepEqual(f, held[f.Key]) || hazards[f.Key] != f.Hazard {
					w.Fatalf("round %d: the followers have %+v and hazard %t, and the list has %+v", round, held[f.Key], hazards[f.Key], f)
				}
			}
			if rng.IntN(2) == 0 {
				m.disk = memdisk.New(2, time.Millisecond)
			}
			a.launch(m, a.operator.State.Documents())
			time.Sleep(8 * time.Second)
		}
		if sent > written {
			w.Errorf("%d reports on some of %d facts had %d facts sent", written, facts, sent)
		}

		began := time.Now()
		time.AfterFunc(7*time.Second, func() { b.save(b.report("crew", 2, "road/new", "closed")) })
		news, err := a.api().Changes(w.Context(), client.Cursor(cursors[1]), client.Param("on", "hazard"), client.Param("wait", "20"))
		if waited := time.Since(began); err != nil || len(news.Facts) != 1 || *news.Facts[0].Before != answer.Unreported || waited < 7*time.Second || waited > 9*time.Second {
			w.Errorf("after %s, a follower who waits is sent %+v, %v", waited, news, err)
		}
	})
}

func TestAMergeSaysHowLongItStillNeeds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 20 * time.Millisecond, BytesPerSecond: 12 << 10, Fair: true}
		a, b := w.pair(3)
		partner := func() answer.Partner {
			links, err := a.api().Links(w.Context())
			w.must(err)
			return links.Partners[b.name]
		}
		w.await(time.Minute, a.imported(b, b.now()))
		w.cut(a, b, memnet.Reset)
		b.populate(30_000)
		time.Sleep(20 * time.Second)
		if p := partner(); p.ETA != nil {
			w.Errorf("with no link, %v s are left", *p.ETA)
		}
		w.cut(a, b, memnet.Whole)
		var promised time.Time
		w.await(5*time.Minute, func() error {
			if p := partner(); p.Stalled != "" {
				w.Errorf("while its reports come, the partner is %+v", p)
			} else if promised.IsZero() && p.ETA != nil && *p.ToCome > 0 && *p.ToCome < 20_000 {
				promised = time.Now().Add(time.Duration(*p.ETA) * time.Second)
				w.Logf("%d records need %v s", *p.ToCome, *p.ETA)
			}
			return a.holds(counts{b.name: 30_000})()
		})
		if late := time.Since(promised); late.Abs() > 8*time.Second {
			w.Errorf("the merge ended %s after it was said to", late)
		}
		time.Sleep(15 * time.Second)
		if p := partner(); p.ETA == nil || *p.ETA != 0 {
			w.Errorf("after the merge, the partner is %+v", p)
		}
	})
}
