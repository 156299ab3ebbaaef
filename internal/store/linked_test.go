package store_test

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

var linkSeeds = flag.Uint64("links.seeds", 2, "histories of links between three networks")

// A linkStory has three networks report on a few ids and link them, through cuts and restarts.
// Each report is also made under a control id, which nobody links.
type linkStory struct {
	*world
	*rand.Rand
	officers []*client.Client
	cutOff   bool
	said     map[[2]string]string // by the first network, whose reads are checked
	reported map[string]bool      // likewise
	signers  map[string]uint      // a bit for each network that has ever linked an id
	followed map[answer.Key]answer.Summary
	cursor   string
}

var linkableIDs = []string{"road/1", "road/2", "road/a", "road/A", "road/TG-5", "road/6"}

func controlOf(id string) string { return fmt.Sprint("road/control-", slices.Index(linkableIDs, id)) }

func TestLinksOpenNothingUnlessAgreedAndEveryReadShowsTheSame(t *testing.T) {
	t.Parallel()
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, c := w.found("norvale", 3+2*int(seed%2)), w.found("tessaly", 1), w.found("third", 1)
				w.link(a, b)
				w.link(b, c)
				w.boot()
				s := linkStory{
					world: w, Rand: rand.New(rand.NewPCG(seed, 46)), officers: []*client.Client{a.officer(), b.officer(), c.officer()},
					said: map[[2]string]string{}, reported: map[string]bool{}, signers: map[string]uint{}, followed: map[answer.Key]answer.Summary{},
				}
				for range 12 {
					for range 4 {
						s.step()
					}
					time.Sleep(3 * time.Second)
					s.check(a.stores[s.IntN(len(a.stores))])
				}
			})
		})
	}
}

func (s *linkStory) step() {
	who, first := s.IntN(3), s.IntN(len(linkableIDs)-1)
	n, pair := s.networks[who], [2]string(linkableIDs[first:])
	switch choice := s.IntN(16); {
	case choice < 7:
		id := pair[s.IntN(2)]
		r := n.report(fmt.Sprint("crew-", s.IntN(2)), 2+s.IntN(2), id, []string{"open", "open", "open", "closed"}[s.IntN(4)])
		r.Attribute, r.HomeOnly = []string{"status", "status", "status", "access"}[s.IntN(4)], s.IntN(10) == 0
		control := r
		control.Thing, s.reported[id] = controlOf(id), s.reported[id] || who == 0
		n.save(r, control)
	case choice < 10:
		s.say(who, pair, []string{"same", "same", "apart", "undo"}[s.IntN(4)])
	case choice < 12:
		for who := range s.networks {
			s.say(who, pair, "same")
		}
	case choice < 13: // a statement that was saved under one id only
		half, stamped := sameas.Record(pair[0], linkableIDs[(first+3)%len(linkableIDs)], "same", 1), n.report("chief", 4, "", "")
		if half.Teller, half.Stamp = stamped.Teller, stamped.Stamp; first < 3 {
			n.save(half)
		}
	case choice < 14:
		s.leap(20 * time.Minute)
	case choice < 15:
		s.toggleCut()
	default:
		home := s.networks[0]
		home.restart(home.stores[s.IntN(len(home.stores))], asItIs)
	}
}

func (s *linkStory) toggleCut() {
	s.cutOff = !s.cutOff
	s.cut(s.networks[0], s.networks[1], map[bool]memnet.Cut{true: memnet.Reset, false: memnet.Whole}[s.cutOff])
	time.Sleep(10 * time.Second)
}

func (s *linkStory) say(who int, pair [2]string, word string) {
	for range 1 + s.IntN(2) { // a retry
		stated, err := s.officers[who].Same(s.Context(), client.Statement{Say: word, Pairs: [][]string{pair[:]}})
		if s.must(err); stated.Results[0].Error != "" {
			s.Fatal(stated.Results[0].Error)
		}
	}
	if who == 0 {
		s.said[pair] = word
	}
	for _, id := range pair {
		if word == "same" {
			s.signers[id] |= 1 << who
		}
	}
}

// signed reports whether the first network has linked an id to any other.
func (s *linkStory) signed(id string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.said)), func(pair [2]string) bool { return s.said[pair] == "same" && slices.Contains(pair[:], id) })
}

func (s *linkStory) check(at *machine) {
	reader, read := s.networks[0].at(at), map[answer.Key]answer.Summary{}
	for _, id := range linkableIDs {
		for _, id := range []string{id, controlOf(id)} {
			thing, err := reader.Thing(s.Context(), id, client.Param("exact_names", "true"))
			if client.NotFound(err) {
				continue
			}
			s.must(err)
			for _, v := range thing.Facts {
				read[v.Key] = v.Summary
			}
		}
	}
	queue := map[answer.Key]answer.Summary{}
	for key, f := range read {
		alone := read[answer.Key{Thing: controlOf(key.Thing), Attribute: key.Attribute}]
		unagreed := s.reported[key.Thing] && !s.signed(key.Thing) || bits.OnesCount(s.signers[key.Thing]) < 2
		if unagreed && slices.Contains(linkableIDs, key.Thing) && (f.Clear && !alone.Clear || f.Value != alone.Value || f.SameAs != nil) {
			s.Errorf("with no agreed link it shows %+v, and with no links %+v", f, alone)
		}
		for _, id := range f.SameAs {
			if other := read[answer.Key{Thing: id, Attribute: key.Attribute}]; other.Value != f.Value || other.Rank != f.Rank || other.Clear != f.Clear || other.InputCount != f.InputCount {
				s.Errorf("one id shows %+v, and the other %+v", f, other)
			}
		}
		if f.Rank > 0 && (f.SameAs == nil || key.Thing < f.SameAs[0]) {
			queue[key] = f
		}
	}
	s.checkLists(reader, read, queue)
}

func (s *linkStory) checkLists(reader *client.Client, read, queue map[answer.Key]answer.Summary) {
	compare := func(way string, listed []answer.Summary, want map[answer.Key]answer.Summary) {
		for _, f := range listed {
			if !reflect.DeepEqual(f, want[f.Key]) || record.IsLink(f.Attribute) {
				s.Fatalf("the %s has %+v, and a read of one thing %+v", way, f, want[f.Key])
			}
		}
		if len(listed) != len(want) {
			s.Fatalf("the %s has %d facts, and reads of one thing %d", way, len(listed), len(want))
		}
	}
	facts, err := reader.Facts(s.Context())
	s.must(err)
	compare("list", facts.Facts, read)
	contested, err := reader.Contested(s.Context())
	s.must(err)
	compare("queue", contested.Facts, queue)
	for more := true; more; {
		changes, err := reader.Changes(s.Context(), client.Cursor(s.cursor), client.Limit(8))
		s.must(err)
		for _, f := range changes.Facts {
			if s.followed[f.Key] = f; f.InputCount == 0 {
				delete(s.followed, f.Key)
			}
		}
		s.cursor, more = changes.Cursor, changes.More
	}
	compare("feed", slices.Collect(maps.Values(s.followed)), read)
}

func TestALinkThatCrossesInASummaryWarns(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, importer := w.closedInABacklog()
		importer.save(importer.report("crew", 3, "bridge/ours", "open"))
		_, err := origin.officer().Same(w.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/a", "bridge/ours"}}})
		w.must(err)
		time.Sleep(10 * time.Second)
		w.cut(origin, importer, memnet.Whole)
		w.await(time.Minute, func() error {
			if f := importer.fact("bridge/ours"); f.Clear || !slices.Contains(f.Reasons, answer.ReasonLink) {
				return fmt.Errorf("it shows %+v", f.Summary)
			}
			return w.closedBySummary(importer.api())
		})
	})
}

func TestWrongRowsOfLinkedIDsAreFoundAndMadeAgain(t *testing.T) {
	for _, spoilt := range []string{"road/1", "road/2"} {
		for _, part := range []string{"rows", "claims"} {
			t.Run(part+" of "+spoilt, func(t *testing.T) {
				inWorld(t, func(w *world) {
					a := w.found("norvale", 3)
					w.boot()
					a.save(a.report("crew", 2, "road/1", "closed"), a.report("crew", 2, "road/2", "open"))
					a.sayOf(a.officer(), "same", "road/1", "road/2")
					at := a.stores[1]
					listed := func() error {
						page, err := a.at(at).Facts(w.Context(), client.Param("thing", spoilt))
						if w.must(err); len(page.Facts) != 1 || !page.Facts[0].Hazard || page.Facts[0].InputCount != 2 {
							return fmt.Errorf("the list has %+v", page.Facts)
						}
						return nil
					}
					w.must(listed())
					time.Sleep(10 * time.Second)
					if shard, _ := store.HeldShard(at.Store, record.PartitionOf(spoilt)); part == "rows" {
						w.must(shard.Picture.Amend([]*picture.Amendment{{Thing: spoilt}}))
					} else {
						at.Store.Imagine(a.report("ghost", 2, spoilt, "open"))
					}
					if listed() == nil {
						w.Fatal("nothing has been spoilt")
					}
					w.await(3*time.Minute, func() error { // replicas compare every two
						time.Sleep(time.Second)
						a.save(a.report("crew", 2, "road/busy", "open"))
						return listed()
					})
				})
			})
		}
	}
}
