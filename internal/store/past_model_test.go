package store_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/memnet"
)

func (n *network) getJSON(path string, into any) {
	n.Helper()
	_, body := n.get(n.stores[0], path)
	n.must(json.Unmarshal([]byte(body), into))
}

// A knowledge is what the test has seen to it that a network holds. It takes nothing from that network's answers.
type knowledge struct {
	records []record.Record
	basis   verdict.Basis
}

func (k knowledge) picture() map[string]answer.State {
	return plainPicture(verdict.NewPolicy(k.basis), k.records)
}

// A chronicle is what Norvale must say of its past.
type chronicle struct {
	*world
	rng     *rand.Rand
	a, b, c *network
	home    knowledge
	total   counts
	moments []pastMoment
	merges  map[string]map[string]answer.Change // as each was first listed
	sources int
}

type pastMoment struct {
	at        time.Time
	picture   map[string]answer.State
	mayRepeat bool // a later era may bear its label too
}

// write has a network report on a few things, and returns those reports.
func (h *chronicle) write(n *network, most int) (records []record.Record) {
	for range h.rng.IntN(most + 1) {
		i, source := h.rng.IntN(len(crowdedThings)), fmt.Sprint("crew-", h.sources+h.rng.IntN(2))
		r := n.report(source, 2+h.rng.IntN(2), crowdedThings[i], []string{"open", "closed"}[h.rng.IntN(2)])
		if i%4 == 0 {
			r = n.depth(source, crowdedThings[i], int64(5+5*h.rng.IntN(6)))
		}
		n.save(r)
		records, h.total[n.name] = append(records, r), h.total[n.name]+1
	}
	return records
}

// holding adds some records to what Norvale holds, which are ordered by the crossings that it has now.
func (h *chronicle) holding(records ...record.Record) map[string]answer.State {
	h.home.records, h.home.basis.Order = append(h.home.records, records...), h.a.stores[0].Keeper.Order()
	return h.home.picture()
}

func (h *chronicle) note() {
	time.Sleep(70 * time.Second) // in which even a busy partition gets a checkpoint
	h.moments = append(h.moments, pastMoment{at: h.a.now(), picture: h.holding()})
	time.Sleep(15 * time.Second)
}

// A stall is one way for a partner's import point to stand.
type stall struct {
	name         string
	partner      *network
	begin, end   func()
	brief, short bool // Norvale does nothing meanwhile, and nor does the partner but report
}

func (h *chronicle) stalls() []stall {
	a, b, c := h.a, h.b, h.c
	cut := func(near, far *network, how memnet.Cut, wait time.Duration) func() {
		return func() { h.cut(near, far, how); time.Sleep(wait) }
	}
	heal := cut(a, b, memnet.Whole, 0)
	return []stall{
		{name: "a cut", partner: b, begin: cut(a, b, memnet.Reset, 3*time.Second), end: heal},
		{name: "a silence", partner: b, begin: cut(a, b, memnet.Silent, 14*time.Second), end: heal},
		{name: "a cut behind a relay", partner: c, begin: cut(b, c, memnet.Reset, 15*time.Second), end: cut(b, c, memnet.Whole, 0)},
		{name: "a short silence", partner: b, begin: cut(a, b, memnet.Silent, 0), end: func() { time.Sleep(13 * time.Second); heal() }, brief: true, short: true},
		{name: "a drive", partner: b, begin: cut(a, b, memnet.Reset, 3*time.Second), end: func() {
			a.carryIn(b.carryOut(a, true))
			time.Sleep(20 * time.Second)
			heal()
		}},
		{name: "a power cut", partner: b, begin: a.halt, end: a.start, brief: true},
		{name: "a power cut that sets the clocks back", partner: b, begin: a.halt, brief: true, end: func() {
			for i := range h.moments {
				h.moments[i].mayRepeat = true
			}
			a.restartBehind(10 * time.Minute)
			h.await(time.Minute, a.holds(h.total))
			time.Sleep(20 * time.Second)
			h.leap(10 * time.Minute)
		}},
	}
}

// catchUp has the partner act during a stall, and returns Norvale's pictures from just before its end and from after it.
func (h *chronicle) catchUp(s stall) (before, after map[string]answer.State) {
	a, next := h.a, h.home.basis
	text, err := a.operator.Draft()
	h.must(err)
	signs := !s.short && h.rng.IntN(3) == 0
	if signs {
		limits := []string{"hazard_at = 30\n", "hazard_at = 20\n"}
		if !bytes.Contains(text, []byte(limits[0])) {
			slices.Reverse(limits)
		}
		text = bytes.Replace(text, []byte(limits[0]), []byte(limits[1]), 1)
		for _, n := range h.networks {
			if n != s.partner {
				n.sign(text)
			}
		}
		time.Sleep(15 * time.Second)
	}
	before = h.holding()
	s.begin()
	if !s.brief {
		h.holding(h.write(a, 6)...)
		if down := a.stores[1+h.rng.IntN(2)]; h.rng.IntN(2) == 0 {
			a.restart(down, asItIs)
		}
		h.note()
		before = h.holding()
	}
	backlog := h.write(s.partner, []int{0, 2, 12}[h.rng.IntN(3)])
	if signs {
		s.partner.sign(text)
		next.Earlier = append(slices.Clip(next.Earlier), next.Treaty)
		next.Treaty, err = treaty.Parse(text)
		h.must(err)
	}
	if !s.short && h.rng.IntN(2) == 0 {
		revoked := verdict.Source{Network: s.partner.name, Name: fmt.Sprint("crew-", h.sources)}
		h.must(s.partner.stores[0].Store.Revoke(h.Context(), revoked.Name, true, true))
		next.Revoked, h.sources = append(slices.Clip(next.Revoked), revoked), h.sources+1
	}
	s.end()
	h.await(2*time.Minute, a.holds(h.total))
	time.Sleep(40 * time.Second)
	for _, n := range h.networks {
		n.sync()
	}
	h.home.basis = next
	h.Logf("%s brought %d records, a treaty: %t, and the revocations are %v", s.name, len(backlog), signs, next.Revoked)
	return before, h.holding(backlog...)
}

// newChanges returns those of the merges that had not been listed. It checks that the others' are as they were.
func (h *chronicle) newChanges() (all []answer.Change) {
	page, err := h.a.api().Merges(h.Context())
	h.must(err)
	unlisted := maps.Clone(h.merges)
	for _, m := range page.Merges {
		page, err := h.a.api().MergeChanges(h.Context(), m.ID, nil)
		h.must(err)
		changes := map[string]answer.Change{}
		for _, c := range page.Facts {
			changes[c.Thing] = c
		}
		was, listed := h.merges[m.ID]
		if m.Ended == nil || listed && !maps.EqualFunc(was, changes, func(a, b answer.Change) bool { return a.Before == b.Before && a.After == b.After }) {
			h.Errorf("the merge %+v changed %+v, and had been said to have changed %+v", m, changes, was)
		} else if !listed {
			h.merges[m.ID], all = changes, append(all, page.Facts...)
		}
		delete(unlisted, m.ID)
	}
	if len(unlisted) > 0 {
		h.Errorf("these merges are no longer listed: %+v", unlisted)
	}
	return all
}

func (h *chronicle) checkChanges(after string, was, is map[string]answer.State) {
	listed := h.newChanges()
	for _, thing := range crowdedThings {
		before, now := stateOf(was, thing), stateOf(is, thing)
		rows := slices.DeleteFunc(slices.Clone(listed), func(c answer.Change) bool { return c.Thing != thing })
		changed := before.Value != now.Value || before.Status != now.Status || before.Queued != now.Queued || before.Hazard != now.Hazard
		if changed && (len(rows) != 1 || rows[0].Before != before || rows[0].After != now) || !changed && len(rows) > 0 {
			h.Errorf("after %s, %s went from %+v to %+v, and the new merges have %+v", after, thing, before, now, rows)
		}
	}
}

func stateOf(picture map[string]answer.State, thing string) answer.State {
	if state, reported := picture[thing]; reported {
		return state
	}
	return answer.Unreported
}

func (h *chronicle) checkMoments(after string) {
	for _, m := range h.moments {
		api := h.a.at(h.a.stores[h.rng.IntN(3)])
		for _, i := range h.rng.Perm(len(crowdedThings))[:8] {
			thing, attribute := crowdedThings[i], "status"
			if i%4 == 0 {
				attribute = "water_depth_cm"
			}
			f, err := api.Fact(h.Context(), thing, attribute, client.KnownAt(m.at))
			if was, reported := m.picture[thing]; !reported && !client.NotFound(err) || reported && (err != nil || f.State() != was || f.Known.Unsure && (f.Clear || !m.mayRepeat)) {
				h.Fatalf("after %s, %s is said to have been %+v at %s, %v; want %+v", after, thing, f, m.at, err, was)
			}
		}
	}
}

// Norvale hears of Aldmoor through Tessaly. Each seed meets every kind of stall, with reports, revocations and treaties, or with none.
func TestEachChangeIsInOneMergeAndThePastStaysAsItWas(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				h := &chronicle{world: w, rng: rand.New(rand.NewPCG(seed, 61)), total: counts{}, merges: map[string]map[string]answer.Change{}}
				h.a, h.b, h.c = w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1)
				w.link(h.a, h.b)
				w.link(h.b, h.c)
				w.boot()
				h.home.basis.Treaty = h.a.operator.State.Treaty()
				time.Sleep(20 * time.Second)
				stalls := h.stalls()
				for _, i := range h.rng.Perm(len(stalls)) {
					for _, n := range w.networks {
						h.holding(h.write(n, 6)...)
					}
					h.note()
					if live := h.newChanges(); len(live) > 0 {
						w.Errorf("live reports are listed as a merge's: %+v", live)
					}
					before, after := h.catchUp(stalls[i])
					h.checkChanges(stalls[i].name, before, after)
					h.checkMoments(stalls[i].name)
				}
			})
		})
	}
}
