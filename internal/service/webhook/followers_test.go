package webhook_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

var followerSeeds = flag.Uint64("followers.seeds", 3, "stories of moves, links, flaps, boundaries, restarts and damage")

type facts = map[answer.Key]answer.Summary

// A follower keeps what the change feed sends it.
type follower struct {
	on, area string
	limit    int
	cursor   string
	held     facts
}

// page reads one page, and returns it.
func (f *follower) page(c *county) *client.Changes {
	page, err := c.operator.Changes(c.Context(), client.Cursor(f.cursor), client.Param("on", f.on), client.Param("area", f.area), client.Limit(f.limit))
	c.Check(err)
	for _, fact := range page.Facts {
		mayHaveEntered := f.on != "" && f.area != "" && fact.Hazard // and have begun elsewhere, before the cursor
		if was, had := f.held[fact.Key]; f.on != "" && had && was.Hazard != fact.Hazard && fact.Before == nil && !fact.Outside && !mayHaveEntered {
			c.Errorf("follower %q of %q: %+v does not say what it was before", f.on, f.area, fact)
		}
		if fact.Outside && fact.Clear {
			c.Errorf("the last word on %v is an all-clear", fact.Key)
		}
		if f.on != "" {
			fact.Before = nil
		}
		if f.held[fact.Key] = fact; fact.Outside || fact.InputCount == 0 {
			delete(f.held, fact.Key)
		}
	}
	f.cursor = page.Cursor
	return page
}

// catchUp returns the things that were sent, in order.
func (f *follower) catchUp(c *county) (sent []string) {
	for more := true; more; {
		page := f.page(c)
		for _, fact := range page.Facts {
			sent = append(sent, fact.Thing)
		}
		more = page.More
	}
	return slices.Sorted(slices.Values(sent))
}

func hazardsOf(all facts) (things []string) {
	for _, f := range all {
		if f.Hazard {
			things = append(things, f.Thing)
		}
	}
	slices.Sort(things)
	return things
}

// check fails unless the follower comes to hold some facts, or their hazards.
func (f *follower) check(c *county, want facts) {
	f.catchUp(c)
	if got := hazardsOf(f.held); !slices.Equal(got, hazardsOf(want)) {
		c.Fatalf("follower %q of %q holds the hazards\n%q, want\n%q", f.on, f.area, got, hazardsOf(want))
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(f.held)) {
		if f.on == "" && !reflect.DeepEqual(f.held[key], want[key]) {
			c.Fatalf("the follower of %q holds\n%+v, want\n%+v", f.area, f.held[key], want[key])
		}
	}
}

// neighbours returns ids of few partitions, so that a page often ends within one.
func neighbours(prefix string, n int) (things []string) {
	for i := 0; len(things) < n; i++ {
		if thing := fmt.Sprint(prefix, i); record.PartitionOf(thing) < 2 {
			things = append(things, thing)
		}
	}
	return things
}

func TestFollowersAndWebhooksEndWithWhatAFreshQueryGives(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates long stories")
	}
	t.Parallel()
	for seed := range *followerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inCounty(t, 3, func(c *county) {
				s := story{county: c, Rand: rand.New(rand.NewPCG(seed, 61)), edge: westsEdge, things: append(neighbours("road/", 16), "road/a7", "road/A7")}
				for _, on := range []string{"", "hazard,cleared"} {
					for _, area := range []string{"", "West", "West"} {
						s.followers = append(s.followers, &follower{on: on, area: area, limit: 2 + s.IntN(12), held: facts{}})
					}
				}
				for range 6 {
					for range 40 {
						s.stir()
					}
					time.Sleep(12 * time.Second)
					s.check()
				}
			})
		})
	}
}

type story struct {
	*county
	*rand.Rand
	edge      float64 // of West
	things    []string
	followers []*follower
}

func (s *story) stir() {
	thing, m, lon := s.things[s.IntN(len(s.things))], s.Stores[s.IntN(2)], 1.5+float64(s.IntN(7))
	switch luck := s.IntN(100); {
	case luck < 30:
		s.say([]string{"open", "closed"}[s.IntN(2)], nowhere, thing)
	case luck < 55:
		s.say([]string{"open", "closed", "named"}[s.IntN(3)], lon, thing)
	case luck < 65:
		pair := 2 * s.IntN(4)
		s.link([]string{"same", "undo"}[s.IntN(2)], s.things[pair], s.things[pair+1])
	case luck < 67:
		s.edge = float64(2 + s.IntN(5))
		s.draw("West", s.edge)
	case luck < 69:
		s.restart(m)
	case luck < 71:
		shard, _ := store.HeldShard(m.Store, record.PartitionOf(thing))
		shard.Picture.Discard("as a test")
	case luck < 78:
		time.Sleep(time.Second)
	default:
		s.followers[s.IntN(len(s.followers))].page(s.county)
	}
}

func (s *story) check() {
	list, err := s.operator.Facts(s.Context(), client.Limit(1000))
	s.Check(err)
	in := map[string]facts{"": {}, "West": {}}
	for _, f := range list.Facts {
		if in[""][f.Key] = f; f.Position == nil || f.Position.Lon < s.edge {
			in["West"][f.Key] = f
		}
	}
	for _, f := range s.followers {
		f.check(s.county, in[f.area])
	}
	held, messages := s.heard()
	// A linked thing is raised under its first id. The channel may still hold another, while that is a hazard.
	isOther := func(thing string) bool {
		f := in["West"][answer.Key{Thing: thing, Attribute: "status"}]
		return f.Hazard && f.FirstID() != thing
	}
	held, want := slices.DeleteFunc(held, isOther), slices.DeleteFunc(hazardsOf(in["West"]), isOther)
	if !slices.Equal(held, want) || messages != nil && messages[len(messages)-1].Open != len(want) {
		s.Fatalf("the channel holds\n%q, want\n%q, after %+v", held, want, messages[max(0, len(messages)-1):])
	}
	for _, m := range messages {
		if slices.ContainsFunc(m.Ended, func(f answer.Summary) bool { return f.Hazard }) || m.Closed != len(m.Ended) {
			s.Fatalf("a message ends what stands: %+v", m)
		}
	}
}

func TestAFollowerOfAnAreaHearsOnlyOfWhatCrossesItsBoundary(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		plain, alerts := &follower{area: "West", held: facts{}}, &follower{on: "hazard,cleared", area: "West", held: facts{}}
		expect := func(f *follower, want ...string) {
			c.Helper()
			if sent := f.catchUp(c); !slices.Equal(sent, want) {
				c.Errorf("follower %q was sent %q, want %q", f.on, sent, want)
			}
		}
		c.say("closed", inWest, "road/leaves", "road/within")
		c.say("closed", inEast, "road/enters", "road/far")
		time.Sleep(5 * time.Second)
		expect(plain, "road/leaves", "road/within")
		expect(alerts, "road/leaves", "road/within")
		c.say("closed", inWest+0.1, "road/enters", "road/within")
		c.say("closed", inEast+0.1, "road/leaves", "road/far", "road/new")
		expect(plain, "road/enters", "road/leaves", "road/within")
		expect(alerts, "road/enters", "road/leaves")
		c.say("open", nowhere, "road/leaves", "road/far")
		time.Sleep(5 * time.Second)
		expect(plain)
		expect(alerts, "road/leaves")
		c.say("closed", inEast, "road/far", "road/newer")
		c.restart(c.Stores[0])
		time.Sleep(10 * time.Second)
		expect(plain)
		expect(alerts)
	})
}

func TestAReopenedTwinIsToldAfterARestart(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		f := &follower{on: "hazard,cleared", held: facts{}}
		c.say("open", nowhere, "road/A1")
		c.say("closed", nowhere, "road/a1")
		time.Sleep(5 * time.Second) // for a checkpoint, without which the whole partition is sent again
		f.catchUp(c)
		c.say("open", nowhere, "road/a1")
		c.restart(c.Stores[0])
		time.Sleep(10 * time.Second)
		f.check(c, nil)
	})
}
