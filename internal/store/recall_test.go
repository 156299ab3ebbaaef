package store_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// An early report is saved before the original that it repeats or cites.
type early struct {
	client.Observation
	original *client.Observation // nil if it never comes
	crossed  bool                // before its original came
	follows  bool                // its source's all-clear has crossed
}

func (e *early) staysAtHome() bool { return e.original != nil && e.original.HomeOnly && !e.crossed }

// An earlyStory has a desk at home speak of a scout's reports before they come.
type earlyStory struct {
	*world
	random      *rand.Rand
	home        *network
	desk, scout func(string, ...client.Observation) ([]client.Result, error)
	all         []*early
}

func newEarlyStory(home *network, seed uint64) *earlyStory {
	w := home.world
	return &earlyStory{world: w, random: rand.New(rand.NewPCG(seed, 7)), home: home, desk: home.sender(w, "desk"), scout: home.sender(w, "scout")}
}

func (s *earlyStory) say(as func(string, ...client.Observation) ([]client.Result, error), o client.Observation) client.Result {
	s.Helper()
	results, err := as("b", o)
	if s.must(err); !results[0].Saved() {
		s.Fatalf("%+v: %s", o, results[0].Error)
	}
	return results[0]
}

// invent makes a report on a thing of its own. All the things are in one partition, so they share their blocks.
func (s *earlyStory) invent() *early {
	seq := uint64(2*len(s.all) + 2)
	name := client.Reference{Network: s.home.name, Source: "scout", Boot: "b", Seq: seq}
	e := &early{Observation: closureOf(seq, thingsOfPartition(9, "road", len(s.all)+1)[len(s.all)], &name)}
	e.original = new(closureOf(seq, e.Thing, nil))
	e.Note, e.original.HomeOnly = fmt.Sprintf("early report %d.", seq), s.random.IntN(3) > 0
	switch s.random.IntN(5) {
	case 0:
		e.original.Thing = fmt.Sprint("substation/", seq)
	case 1:
		e.original.Attribute = "gate"
	case 2:
		e.Repeats, e.original.Thing, e.follows = nil, fmt.Sprint("substation/", seq), true
		e.Cites, _ = json.Marshal(name)
		s.say(s.desk, client.Observation{Seq: seq - 1, Thing: e.Thing, Attribute: "status", Value: client.Text("open")})
	}
	if s.random.IntN(6) == 0 {
		e.original = nil
	}
	s.all = append(s.all, e)
	return e
}

// tells checks that a text has just those of the early reports that may leave.
func (s *earlyStory) tells(what, text string, among ...*early) {
	s.Helper()
	for _, e := range among {
		if has := strings.Contains(text, e.Note); has == e.staysAtHome() {
			s.Errorf("%s has %q: %t. It is %+v, and its original %+v", what, e.Note, has, *e, e.original)
		}
	}
}

func (s *earlyStory) notesIn(blocks ...block.Block) string {
	var notes strings.Builder
	for _, b := range blocks {
		s.must(b.Each(func(run []record.Record) bool {
			for _, r := range run {
				if r.Extra != nil {
					notes.WriteString(r.Extra.Note)
				}
			}
			return true
		}))
	}
	return notes.String()
}

// shareableNotes returns the notes of a network's shareable reports.
func (n *network) shareableNotes() string {
	var notes strings.Builder
	n.must(n.api().Observations(n.Context(), func(o *client.Saved) error {
		if !o.HomeOnly {
			notes.WriteString(o.Note)
		}
		return nil
	}))
	return notes.String()
}

// checkAtHome looks at what home hands out of the reports that it has had no reason to take for having crossed.
func (s *earlyStory) checkAtHome(before time.Time) {
	uncrossed := slices.DeleteFunc(slices.Clone(s.all), func(e *early) bool { return e.crossed })
	s.tells("the history at home", s.home.shareableNotes(), uncrossed...)
	for _, m := range s.home.stores {
		for _, span := range s.home.ownSpans() {
			if span.Log.Partition != 9 {
				continue
			}
			blocks, err := m.Store.Export(frontier.Span{Log: span.Log, Range: frontier.Range{To: 1 << 20}})
			s.must(err)
			s.tells("a fetch of a whole log", s.notesIn(blocks...), slices.DeleteFunc(slices.Clone(uncrossed), func(e *early) bool { return !e.staysAtHome() })...)
		}
	}
	var now, then bytes.Buffer
	_, err := s.home.api().Export(s.Context(), &now, "csv", client.Shareable())
	s.must(err)
	_, err = s.home.api().Export(s.Context(), &then, "csv", client.Shareable(), client.KnownAt(before))
	s.must(err)
	for _, e := range uncrossed {
		if f := s.home.fact(e.Thing); f.Value != client.Text("closed") || e.staysAtHome() && !f.HomeOnly {
			s.Errorf("at home %+v gives %+v", *e, f.Summary)
		}
		if !e.staysAtHome() {
			continue
		}
		if e.follows {
			s.tells("the evidence", s.home.handedOn(e.Thing), e)
		} else if strings.Contains(now.String()+then.String(), e.Thing+",") {
			s.Errorf("an export has %s:\n%s\n%s", e.Thing, &now, &then)
		}
	}
}

func (s *earlyStory) checkAbroad(partners ...*network) {
	s.Helper()
	for _, n := range partners {
		s.await(3*time.Minute, n.imported(s.home, s.home.now()))
	}
	everyone := append([]*network{s.home}, partners...)
	s.await(2*time.Minute, func() error {
		digests := map[string]string{}
		for _, n := range everyone {
			status := n.status()
			digests[fmt.Sprint(status.HoldingsDigest, status.PictureDigest, status.JointDigest, status.Observations[s.home.name])] = n.name
		}
		if len(digests) > 1 {
			return fmt.Errorf("the networks differ: %v", digests)
		}
		return onePicture(everyone...)()
	})
	for _, n := range everyone {
		s.tells(n.name, n.shareableNotes(), s.all...)
		for _, alarm := range []string{"picture_wrong", "fork", "summary_false", "data_lost"} {
			s.must(n.raised(alarm, false)())
		}
	}
	for _, e := range s.all {
		if e.follows && e.staysAtHome() {
			if f := partners[0].fact(e.Thing); !slices.ContainsFunc(f.Inputs, func(in client.Input) bool { return in.Source == record.NoticeSource }) {
				s.Errorf("the partner has no notice that the all-clear of %s has been ended: %+v", e.Thing, f)
			}
		}
	}
}

func TestWhatCameBeforeItsSecretOriginalStaysAtHomeUnlessItHasCrossed(t *testing.T) {
	ways := map[string]func(s *earlyStory, relay *network){
		"as it is": func(*earlyStory, *network) {},
		"after a restart": func(s *earlyStory, _ *network) {
			s.home.halt()
			s.home.start()
			time.Sleep(20 * time.Second)
		},
		"from refilled stores": func(s *earlyStory, _ *network) {
			for _, m := range s.home.stores {
				s.home.restart(m, emptied)
				s.await(time.Minute, s.home.allReady)
			}
		},
		"after a restore": func(s *earlyStory, _ *network) {
			file := s.home.backup()
			s.home.loseEveryDisk()
			s.home.refusesAsLost("may have lost")
			s.home.restore(file)
		},
		"on a drive": func(s *earlyStory, relay *network) {
			if loaded := relay.carryIn(s.home.carryOut(relay, true)); loaded.Lacking > 0 || len(loaded.Refused) > 0 {
				s.Errorf("the drive gives %+v", loaded)
			}
			s.tells("a drive", relay.shareableNotes(), s.all...)
		},
		"as copies": func(s *earlyStory, _ *network) { s.home.share("vault", "nobody") },
	}
	for seed, way := range slices.Sorted(maps.Keys(ways)) {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if seed%2 == 0 {
					w.lingering(20 * time.Second)
				}
				far, relay, home := w.found("ostia", 1), w.found("tessaly", 1), w.found("norvale", 3)
				w.link(home, relay)
				w.link(relay, far)
				w.boot()
				s := newEarlyStory(home, uint64(seed))
				for range 16 {
					if e := s.invent(); s.random.IntN(4) == 0 {
						s.say(s.desk, e.Observation)
						e.crossed = true
					}
				}
				w.await(time.Minute, relay.imported(home, home.now()))
				w.cut(home, relay, []memnet.Cut{memnet.Reset, memnet.Silent}[seed/2%2])
				for _, e := range s.all {
					if !e.crossed {
						s.say(s.desk, e.Observation)
					}
				}
				// Those that follow make the block so large that it would be sent whole.
				home.notes(1500, 2, 1, thingsOfPartition(9, "road", 100)[99]+"%.0d")
				time.Sleep(time.Duration(1+s.random.IntN(3)) * 40 * time.Second)
				before := home.now()
				time.Sleep(time.Minute)
				for _, e := range s.all {
					if e.original != nil {
						if result := s.say(s.scout, *e.original); slices.Contains(result.Warnings, intake.AlreadyShared) {
							w.Errorf("the original of %+v is told that it has been shared", *e)
						}
						time.Sleep(time.Second)
					}
				}
				s.checkAtHome(before)
				ways[way](s, relay)
				w.cut(home, relay, memnet.Whole)
				s.checkAbroad(relay, far)
			})
		})
	}
}

// The host of a linked id keeps copies of the claims on the other.
func TestARecalledRepeatLeavesTheIDsThatAreLinkedToItsThing(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		for i := range 8 {
			seq := uint64(i + 1)
			e := &early{Observation: closureOf(seq, fmt.Sprint("road/", i), &client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: seq})}
			e.Note, s.all = fmt.Sprintf("early report %d.", seq), append(s.all, e)
			e.original = &client.Observation{Seq: e.Seq, Thing: "substation/1", Attribute: "status", Value: client.Text("closed"), HomeOnly: true}
			pair := [2]string{e.Thing, fmt.Sprint("road/linked-", i)}
			home.saveLinks(pair)
			partner.saveLinks(pair)
		}
		s.await(time.Minute, home.imported(partner, partner.now()))
		s.await(time.Minute, partner.imported(home, home.now()))
		w.cut(home, partner, memnet.Reset)
		for i, e := range s.all {
			s.say(s.desk, e.Observation)
			linked := fmt.Sprint("road/linked-", i)
			if f := home.fact(linked); f.Value != client.Text("closed") || f.HomeOnly {
				w.Errorf("before its original, %s is %+v", linked, f.Summary)
			}
			home.status()
			s.say(s.scout, *e.original)
			if f := home.fact(linked); f.Value != client.Text("closed") || !f.HomeOnly || slices.ContainsFunc(f.Inputs, func(in client.Input) bool { return in.Seq == e.Seq && !in.HomeOnly && in.Source == "desk" }) {
				w.Errorf("after its original, %s is %+v", linked, f)
			}
			time.Sleep(time.Second)
		}
		w.cut(home, partner, memnet.Whole)
		s.checkAbroad(partner)
	})
}

// The partner has been offered the repeat, at the end of a backlog that is too short for a summary.
func TestARepeatIsRecalledFromABacklogThatIsCrossing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 100 * time.Millisecond, BytesPerSecond: 30_000, Fair: true}
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		w.await(time.Minute, partner.imported(home, home.now()))
		w.cut(home, partner, memnet.Reset)
		e := s.invent()
		e.original = &client.Observation{Seq: e.Seq, Thing: e.Thing, Attribute: "status", Value: client.Text("closed"), HomeOnly: true}
		s.say(s.desk, e.Observation)
		home.notes(900, 600, 300, "bridge/%d") // which are urgent
		time.Sleep(20 * time.Second)
		w.cut(home, partner, memnet.Whole)
		time.Sleep(10 * time.Second)
		if partner.status().Observations[home.name] == 0 || partner.shows(e.Thing)() == nil {
			w.Fatal("the backlog has not begun to cross, or the repeat has crossed already")
		}
		s.say(s.scout, *e.original)
		s.checkAbroad(partner)
	})
}

func TestARepeatThatAPartnerShowsIsNotRecalledAndAnOperatorIsTold(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		e := s.invent()
		e.crossed, e.original = true, &client.Observation{Seq: e.Seq, Thing: e.Thing, Attribute: "status", Value: client.Text("closed"), HomeOnly: true}
		s.say(s.desk, e.Observation)
		w.await(time.Minute, partner.imported(home, home.now()))
		time.Sleep(5 * time.Second)
		if result := s.say(s.scout, *e.original); !slices.Contains(result.Warnings, intake.AlreadyShared) {
			w.Errorf("the original has the warnings %q", result.Warnings)
		}
		w.await(30*time.Second, home.raised("secret_exposed", true))
		w.cut(home, partner, memnet.Reset)
		home.halt()
		home.start()
		w.await(time.Minute, home.raised("secret_exposed", true))
		s.tells("home", home.shareableNotes(), e)
	})
}

// A source has more repeats recalled than a partition has room for. Its closures still cross, and reads go on.
func TestAFloodOfRecallsHoldsUpNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		const flood = 300
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		w.cut(home, partner, memnet.Reset)
		var repeats, originals []client.Observation
		for i, thing := range thingsOfPartition(9, "road", flood) {
			seq := uint64(2 * (i + 1))
			repeats = append(repeats, closureOf(seq-1, thing, nil), closureOf(seq, thing, &client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: seq}))
			originals = append(originals, closureOf(seq, thing, nil))
			originals[i].HomeOnly = true
		}
		_, err := s.desk("b", repeats...)
		w.must(err)
		for some := range slices.Chunk(originals, 10) {
			_, err = s.scout("b", some...)
			w.must(err)
			home.fact(some[0].Thing)
		}
		w.await(time.Minute, home.holds(counts{home.name: 2*flood - 256}))
		w.await(time.Minute, home.raised("secret_exposed", true))
		w.cut(home, partner, memnet.Whole)
		s.checkAbroad(partner)
	})
}

// The look that follows the recall hangs, and the link returns at once. On a second road, it is another source's all-clear that stands abroad.
func TestAPartnerHasTheNoticeBeforeItsImportPointPassesARecalledClosure(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		s.say(s.desk, client.Observation{Seq: 1, Thing: "road/1", Attribute: "status", Value: client.Text("open")})
		home.save(home.report("crew", 0, "road/2", "open"))
		w.await(time.Minute, partner.imported(home, home.now()))
		w.cut(home, partner, memnet.Reset)
		for seq, thing := range map[uint64]string{2: "road/1", 3: "road/2", 4: "road/3"} {
			closure := closureOf(seq, thing, nil)
			closure.Cites, _ = json.Marshal(client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: seq / 4})
			s.say(s.desk, closure)
		}
		for _, m := range home.stores {
			m.gate.Store(new(func(r *http.Request) error {
				if strings.HasSuffix(r.URL.Path, "owed") {
					<-r.Context().Done()
				}
				return r.Context().Err()
			}))
		}
		s.say(s.scout, closureOf(1, "substation/1", nil))
		s.say(s.scout, client.Observation{Seq: 0, Thing: "substation/1", Attribute: "status", Value: client.Text("closed"), HomeOnly: true})
		w.cut(home, partner, memnet.Whole)
		w.await(time.Minute, partner.imported(home, home.now()))
		if f := partner.fact("road/1"); f.Clear || f.Rank == 0 || len(f.Inputs) != 2 || f.Value == client.Text("closed") {
			w.Errorf("the partner shows %+v", f)
		}
		if there, here := partner.fact("road/2"), home.fact("road/2"); len(there.Inputs) != 1 || here.Rank == 0 || !strings.Contains(fmt.Sprint(here.Reasons), "withheld") {
			w.Errorf("the partner shows %+v, and home %+v", there.Summary, here.Summary)
		}
		time.Sleep(15 * time.Second)
		w.must(errors.Join(partner.shows("road/3")(), home.raised("secret_exposed", false)()))
	})
}

func TestASummaryThatHadARecalledRepeatIsNotTakenForFalse(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(40 * time.Second)
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		w.await(time.Minute, partner.imported(home, time.Time{}))
		w.cut(home, partner, memnet.Reset)
		s.say(s.desk, closureOf(1, "road/1", &client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: 1}))
		home.save(home.report("crew", 3, "road/1", "open"))
		time.Sleep(10 * time.Second)
		w.cut(home, partner, memnet.Whole)
		w.await(20*time.Second, partner.reflects(home, home.now()))
		s.say(s.scout, client.Observation{Seq: 1, Thing: "road/1", Attribute: "status", Value: client.Text("closed"), HomeOnly: true})
		w.await(3*time.Minute, partner.imported(home, home.now()))
		time.Sleep(time.Minute)
		w.must(errors.Join(partner.raised("summary_false", false)(), partner.holds(counts{home.name: 1, partner.name: 1})())) // its own is a doubt
		if f := partner.fact("road/1"); f.Clear || f.Rank == 0 {
			w.Errorf("the partner shows %+v", f)
		}
	})
}
