package store_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/testkit/memnet"
)

// A diary has the reports of two networks, and how many of them Norvale held at some times.
type diary struct {
	a, b    *network
	records []record.Record
	times   []time.Time
	counts  []int
	exact   []bool // every partition had a checkpoint then
}

// keepDiary has reports come live, and after silences that are too short to be merges. Some come faster than checkpoints are taken.
func keepDiary(w *world, rng *rand.Rand) *diary {
	d := new(diary)
	d.a, d.b = w.pair(3)
	time.Sleep(10 * time.Second)
	for round := range 6 {
		if round%3 == 1 {
			w.cut(d.a, d.b, memnet.Silent)
			time.AfterFunc(3*time.Second, func() { w.cut(d.a, d.b, memnet.Whole) })
		}
		for range 2 + 30*(round%2) {
			n := []*network{d.a, d.b, d.b}[rng.IntN(3)]
			r := n.report(fmt.Sprint("crew-", rng.IntN(2)), 2, crowdedThings[rng.IntN(len(crowdedThings))], []string{"open", "closed"}[rng.IntN(2)])
			n.save(r)
			d.records = append(d.records, r)
			time.Sleep(400 * time.Millisecond)
		}
		exact := round%3 != 0
		time.Sleep(map[bool]time.Duration{false: 4 * time.Second, true: 65 * time.Second}[exact])
		d.times, d.counts, d.exact = append(d.times, d.a.now()), append(d.counts, len(d.records)), append(d.exact, exact)
		time.Sleep(3 * time.Second)
	}
	return d
}

// pictures returns that of one entry without and with what had come of a network since another, or for "" of both.
func (d *diary) pictures(from, to int, network string) (without, with map[string]answer.State) {
	policy, since := d.a.stores[0].Store.Policy(), d.records[d.counts[from]:d.counts[to]]
	others := slices.DeleteFunc(slices.Clone(since), func(r record.Record) bool { return network == "" || r.Teller.Network == network })
	return plainPicture(policy, d.records[:d.counts[from]], others), plainPicture(policy, d.records[:d.counts[to]])
}

func TestChangesBetweenAnyTwoTimesLeaveNoneOut(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 72))
				d := keepDiary(w, rng)
				for to := range d.times {
					for from := range to {
						network, end := []string{"", d.a.name, d.b.name}[rng.IntN(3)], d.times[to]
						if !d.exact[to] {
							network = "" // or the other network's last reports are missing from both pictures
						} else if to == len(d.times)-1 && from%2 == 0 {
							end = time.Time{}
						}
						page, err := d.a.api().ChangesBetween(w.Context(), d.times[from], end, nil, client.Param("network", network))
						w.must(err)
						without, with := d.pictures(from, to, network)
						for _, thing := range crowdedThings {
							was, is, c := stateOf(without, thing), stateOf(with, thing), answer.Change{}
							if i := slices.IndexFunc(page.Facts, func(c answer.Change) bool { return c.Thing == thing }); i >= 0 {
								c = page.Facts[i]
							}
							want := differences.KindOfChange(d.a.stores[0].Store.Policy().Rule(thing, "status"), was, is)
							right := c.Change == want && (want == "" || c.Before == was && c.After == is)
							if c.Unsure && (d.exact[from] && d.exact[to] || gravity(c.Change) < gravity(want)) || !c.Unsure && !right {
								w.Errorf("from %d to %d, %q took %s from %+v to %+v, and it is listed as %+v", from, to, network, thing, was, is, c)
							}
						}
					}
				}
				at := func(i int) string { return d.times[i].Format(time.RFC3339Nano) }
				for _, query := range []string{"", "to=" + at(1), "id=1&from=" + at(0), "from=" + at(1) + "&to=" + at(0), "from=" + at(0) + "&network=nowhere", "from=1990-01-01T00:00:00Z", "from=2990-01-01T00:00:00Z"} {
					if status, body := d.a.get(d.a.stores[0], "/v1/merges/changes?"+query); status != http.StatusBadRequest {
						w.Errorf("%q gives %d: %s", query, status, body)
					}
				}
			})
		})
	}
}

func TestAFollowerThatBeginsLateHearsOfEveryHazardSince(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				d := keepDiary(w, rand.New(rand.NewPCG(seed, 73)))
				for from, since := range d.times {
					api, alerts := d.a.at(d.a.stores[from%3]), map[string]answer.Summary{}
					for cursor, more := "", true; more; {
						page, err := api.Changes(w.Context(), client.Cursor(cursor), client.Param("on", "hazard,cleared"), client.Param("since", since.Format(time.RFC3339Nano)), client.Limit(5))
						w.must(err)
						for _, f := range page.Facts {
							alerts[f.Thing] = f
						}
						cursor, more = page.Cursor, page.More
					}
					without, with := d.pictures(from, len(d.times)-1, "")
					for thing := range with {
						f, alerted := alerts[thing]
						reported := slices.ContainsFunc(d.records[d.counts[from]:], func(r record.Record) bool { return r.Thing == thing })
						if without[thing].Hazard != with[thing].Hazard && (!alerted || f.Again) || alerted && (f.Hazard != with[thing].Hazard || d.exact[from] && !reported) {
							w.Errorf("since %d, %s went from %+v to %+v, and its alert is %+v", from, thing, without[thing], with[thing], f)
						}
					}
				}
			})
		})
	}
}
