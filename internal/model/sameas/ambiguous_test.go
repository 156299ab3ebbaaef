package sameas_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/sameas"
)

// joint returns the ids that are judged as one with an id.
func (r *registry) joint(id string) (ids []string) {
	g := sameas.NewGraph(id, r.node)
	for place := range g.Joint(slices.Index(g.IDs, id)).All {
		ids = append(ids, g.IDs[place])
	}
	return ids
}

func (r *registry) pair(a, b string) sameas.Pair {
	g := sameas.NewGraph(a, r.node)
	pairs := g.Pairs(slices.Index(g.IDs, a), r.node)
	return pairs[slices.IndexFunc(pairs, func(p sameas.Pair) bool { return p.Other == b })]
}

// signers counts the networks whose last word on each of some pairs is "same".
func (r *registry) signers(pairs ...[2]string) (n int) {
	for _, network := range networks {
		if !slices.ContainsFunc(pairs, func(p [2]string) bool { return r.last[[3]string{network, p[0], p[1]}] != "same" }) {
			n++
		}
	}
	return n
}

func TestAnIDThatTwoNetworksPairWithSeveralJoinsNoneOfThem(t *testing.T) {
	t.Parallel()
	ids, empty, met := []string{"road/a", "road/b", "road/c", "road/d", "road/e"}, newRegistry(t), 0
	for seed := range uint64(600) {
		random, r := rand.New(rand.NewPCG(seed, 1)), empty()
		for range 2 + random.IntN(12) {
			order, word := random.Perm(len(ids)), []string{"same", "same", "same", "same", "undo"}[random.IntN(5)]
			for _, signer := range random.Perm(3)[:1+random.IntN(3)] {
				r.say(networks[signer], "chief", 4, word, ids[order[0]], ids[order[1]], 2)
			}
		}
		for _, road := range ids {
			for _, x := range ids {
				for _, y := range ids {
					if x == y || r.signers([2]string{road, x}, [2]string{road, y}) < 2 || r.signers([2]string{x, y}) > 1 {
						continue
					}
					if met++; slices.Contains(r.joint(x), y) || slices.Contains(r.joint(x), road) || r.pair(x, road).State != sameas.Ambiguous {
						t.Fatalf("seed %d: %s is paired with %s and %s, yet %v is one thing, and the pair is %v", seed, road, x, y, r.joint(x), r.pair(x, road).State)
					}
				}
			}
		}
	}
	if met < 1000 {
		t.Errorf("only %d such pairs were met", met)
	}
}

func TestWhichGroupsOfThreeOrFourJoin(t *testing.T) {
	t.Parallel()
	type link struct {
		a, b    string
		signers []int
	}
	both := []int{0, 1}
	for name, c := range map[string]struct {
		links []link
		joint int // with a
	}{
		"a road and two segments":                    {[]link{{"a", "b", both}, {"a", "c", both}}, 1},
		"three ids that are all paired":              {[]link{{"a", "b", both}, {"a", "c", both}, {"b", "c", both}}, 3},
		"a chain that different networks signed":     {[]link{{"a", "b", both}, {"b", "c", []int{1, 2}}}, 3},
		"a second pair that only one network signed": {[]link{{"a", "b", both}, {"a", "c", []int{0}}}, 2},
		"two ids of one of a road's segments":        {[]link{{"a", "b", both}, {"a", "road", both}, {"b", "road", both}, {"c", "road", both}}, 2},
		"segments that a chain leads round":          {[]link{{"a", "road", both}, {"b", "road", both}, {"a", "c", []int{1, 2}}, {"b", "c", []int{0, 2}}}, 1},
	} {
		r := newRegistry(t)()
		for _, l := range c.links {
			for _, signer := range l.signers {
				r.say(networks[signer], "chief", 4, "same", "road/"+l.a, "road/"+l.b, 2)
			}
		}
		if joint := r.joint("road/a"); len(joint) != c.joint {
			t.Errorf("%s: %v is one thing", name, joint)
		}
	}
}

func TestARevocationJoinsNoSegmentToItsRoad(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	for _, segment := range []string{"road/1", "road/2"} {
		r.say("norvale", "chief", 4, "same", "road/a", segment, 2)
		r.say("tessaly", "chief", 4, "same", "road/a", segment, 2)
	}
	r.say("tessaly", "thief", 4, "undo", "road/a", "road/2", 2)
	if joint := r.joint("road/a"); len(joint) > 1 {
		t.Errorf("%v is one thing", joint)
	}
}

func TestANetworkWithNoPartnersJoinsNoSegmentsEither(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	r.noPartners = true
	r.say("tessaly", "chief", 4, "same", "road/a", "road/1", 2)
	r.say("tessaly", "chief", 4, "same", "road/a", "road/2", 2)
	if joint := r.joint("road/1"); len(joint) > 1 {
		t.Errorf("%v is one thing", joint)
	}
}
