package sameas_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

var networks = []string{"norvale", "tessaly", "third"}

// A registry is the statements that have been saved, and a plain model of them: each network's last word under each end.
type registry struct {
	policy     *verdict.Policy
	records    []record.Record
	noPartners bool
	reporters  map[string][]string
	last       map[[3]string]string // by network, id and other id
}

func newRegistry(t *testing.T) func() *registry {
	var members []treaty.Member
	for _, name := range networks {
		members = append(members, treaty.Member{Name: name, RootKey: name})
	}
	terms, err := treaty.Parse(treaty.Example(members))
	if err != nil {
		t.Fatal(err)
	}
	policy := verdict.NewPolicy(verdict.Basis{Treaty: terms, Revoked: []verdict.Source{{Network: "tessaly", Name: "thief"}}})
	return func() *registry {
		return &registry{policy: policy, reporters: map[string][]string{}, last: map[[3]string]string{}}
	}
}

func (r *registry) node(id string) *sameas.Node {
	n := &sameas.Node{Reporters: r.reporters[id], NoPartners: r.noPartners}
	for i := range r.records {
		if one := &r.records[i]; one.Thing == id {
			n.Statements = sameas.Add(n.Statements, r.policy, id, one.Attribute, 1, func(int) *verdict.Claim { return new(verdict.ClaimOf(one)) })
		}
	}
	return n
}

// say saves a statement under the first id, or under both.
func (r *registry) say(network, source string, grade int, word, a, b string, ends int) {
	generation := max(r.node(a).Of(b, network).Next(), r.node(b).Of(a, network).Next())
	for _, end := range [][2]string{{a, b}, {b, a}}[:ends] {
		one := sameas.Record(end[0], end[1], word, generation)
		one.Teller = record.Intern(network, source, sameas.Boot, network, treaty.ExampleLevel(network, grade))
		if r.records = append(r.records, one); network == "tessaly" && source == "thief" && grade == 4 {
			r.last[[3]string{network, end[0], end[1]}] = "lapsed"
		} else if grade == 4 {
			r.last[[3]string{network, end[0], end[1]}] = word
		}
	}
	slices.SortFunc(r.records, func(x, y record.Record) int { return record.Compare(&x, &y) })
}

func TestOnlyALinkThatEveryReporterHasSignedJoinsIDs(t *testing.T) {
	t.Parallel()
	ids, empty, joined := []string{"road/a", "road/b", "road/c", "road/d"}, newRegistry(t), 0
	for seed := range uint64(3600) {
		random, r := rand.New(rand.NewPCG(seed, 0)), empty()
		for _, id := range ids {
			r.reporters[id] = slices.DeleteFunc(slices.Clone(networks), func(string) bool { return random.IntN(3) > 0 })
		}
		for range random.IntN(30) {
			order := random.Perm(len(ids))
			r.say(networks[random.IntN(3)], []string{"chief", "deputy", "chief", "deputy", "thief"}[random.IntN(5)], 4*min(random.IntN(10), 1),
				[]string{"same", "same", "same", "same", "apart", "undo"}[random.IntN(6)], ids[order[0]], ids[order[1]], 1+min(random.IntN(8), 1))
		}
		for _, id := range ids {
			g := sameas.NewGraph(id, r.node)
			var joint []string
			for place := range g.Joint(slices.Index(g.IDs, id)).All {
				joint = append(joint, g.IDs[place])
			}
			if err := r.check(id, ids, g.IDs, joint); err != nil {
				t.Fatalf("seed %d: %v is one thing, but %v; reporters %v, words %v", seed, joint, err, r.reporters, r.last)
			}
			joined += len(joint) - 1
		}
	}
	if joined < 1000 {
		t.Errorf("only %d ids were ever joined", joined)
	}
}

func (r *registry) check(id string, all, reached, joint []string) error {
	signers := 0
	for _, network := range networks {
		signed := []string{id} // the ids to which its own whole statements lead, within the joint ones
		for i := 0; i < len(signed); i++ {
			for _, b := range joint {
				if a := signed[i]; r.last[[3]string{network, a, b}] == "same" && r.last[[3]string{network, b, a}] == "same" && !slices.Contains(signed, b) {
					signed = append(signed, b)
				}
			}
		}
		if len(signed) > 1 {
			signers++
		}
		for _, a := range joint {
			if slices.Contains(r.reporters[a], network) && len(signed) < len(joint) {
				return fmt.Errorf("%s reports on it, and has signed only for %v", network, signed)
			}
			for _, b := range all {
				switch word := r.last[[3]string{network, a, b}]; {
				case word == "apart" && slices.Contains(joint, b):
					return fmt.Errorf("%s keeps %s and %s apart", network, a, b)
				case (word == "same" || word == "lapsed") && !slices.Contains(reached, b):
					return fmt.Errorf("%s gives no warning", b)
				}
			}
		}
	}
	if len(joint) > 1 && signers < 2 {
		return fmt.Errorf("%d networks have signed", signers)
	}
	return nil
}

func TestOneNetworkJoinsIDsAloneOnlyIfItHasNoPartners(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	r.reporters["road/a"] = []string{"tessaly"}
	r.say("tessaly", "chief", 4, "same", "road/a", "road/b", 2)
	if g := sameas.NewGraph("road/b", r.node); g.Joint(1).Has(0) {
		t.Error("it has taken over an id with no reports")
	}
	r.reporters["road/b"] = []string{"tessaly"}
	if g := sameas.NewGraph("road/b", r.node); g.Joint(1).Has(0) {
		t.Error("it has joined its own ids for everyone")
	}
	r.noPartners = true
	if g := sameas.NewGraph("road/b", r.node); !g.Joint(1).Has(0) {
		t.Error("with nobody else to ask, it cannot mend its own typo")
	}
}

func TestAChainThatIsTooLongJoinsNothing(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	for n := 1; n <= sameas.MaxIDs; n++ {
		for _, network := range networks[n%2:][:2] { // no two networks sign two steps in a row
			r.say(network, "chief", 4, "same", fmt.Sprint("road/", n-1), fmt.Sprint("road/", n), 2)
		}
		g, tooLong := sameas.NewGraph("road/0", r.node), n == sameas.MaxIDs
		if joint := len(slices.Collect(g.Joint(0).All)); g.Oversize != tooLong || !tooLong && joint != n+1 || tooLong && joint != 1 {
			t.Errorf("of %d ids, %d are judged as one", n+1, joint)
		}
	}
}

// Release 0.4.0 knows neither word of a part, so it goes by the other records.
func TestAnOlderReleaseTakesAPartForADisputeWhateverWasSaidBefore(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	for _, network := range networks {
		r.say(network, "chief", 4, "same", "road/1", "road/a", 2)
	}
	teller := record.Intern("norvale", "deputy", sameas.Boot, "norvale", treaty.ExampleLevel("norvale", 4))
	r.records = append(r.records, sameas.Records([2]string{"road/1", "road/a"}, "part", 2, 0, teller)...)
	if pair := r.pair("road/1", "road/a"); !slices.Equal(pair.Part, []string{"norvale"}) || len(pair.Same) != 2 || pair.Apart != nil || len(r.joint("road/a")) > 1 {
		t.Errorf("the pair is %+v", pair)
	}
	r.records = slices.DeleteFunc(r.records, func(one record.Record) bool { return one.Teller.Boot == sameas.PartBoot })
	if pair := r.pair("road/1", "road/a"); pair.State != sameas.Disputed || r.node("road/a").Of("road/1", "norvale").Says != sameas.Same {
		t.Errorf("without its new words the pair is %+v", pair)
	}
}
