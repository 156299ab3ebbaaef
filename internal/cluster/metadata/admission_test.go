package metadata_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

var admissionSeeds = flag.Uint64("admission.seeds", 20, "how many stories of admissions to tell")

const admissionTerms = "\n[admission]\nregistrars = [\"a\", \"b\", \"c\"]\nneeds = 2\nhighest_class = \"trained\"\ndropped = []\n"

func small(name string) *admin.Network {
	return must(admin.New(name, 3, storeSpec("s1"), admin.Spec{Name: "g1", Role: trust.RoleGateway, Address: "g1.secret:1"}))
}

// registrars returns three founders, of whom any two can admit.
func registrars() (a, b, c *admin.Network) {
	a, b, c = small("a"), small("b"), small("c")
	check(admin.Agree(append(must(a.Draft(b.Member(), c.Member())), admissionTerms...), a, b, c))
	return a, b, c
}

func inForce(n *admin.Network) []byte { return n.State.Draft(n.State.TreatyDigest()).Text }

func admit(newcomer *admin.Network, by ...*admin.Network) *admin.Network {
	check(newcomer.Join(inForce(by[0]), nil))
	for _, registrar := range by {
		must(registrar.Admit(newcomer.Public()...))
	}
	return newcomer
}

// amended returns the next version, with some words replaced.
func amended(n *admin.Network, oldAndNew ...string) []byte {
	return []byte(strings.NewReplacer(oldAndNew...).Replace(string(must(n.Draft()))))
}

func wantPartners(t *testing.T, n *admin.Network, want ...string) {
	t.Helper()
	if got := n.State.Partners(); !slices.Equal(got, want) {
		t.Errorf("the partners of %s are %v, and should be %v", n.Name(), got, want)
	}
}

func TestThreeSignaturesAdmitANewcomer(t *testing.T) {
	a, b, c := registrars()
	gulf := small("gulf")
	check(admin.Agree(nil, gulf))
	check(admin.Agree(draft(gulf, "its own second version"), gulf))
	root, rotation := gulf.State.Rotate(gulf.Root)
	gulf.Root = root
	check(gulf.Add(rotation))
	admit(gulf, a)
	meet(a, b, gulf)
	if wantPartners(t, b, "a", "c"); slices.Contains(b.State.Networks(), gulf.State.Anchor()) || gulf.State.Treaty().Version != 2 {
		t.Error("one registrar's signature has had an effect")
	}
	must(b.AdmitByName("gulf"))
	meet(a, b, gulf)
	wantPartners(t, a, "b", "c", "gulf")
	wantPartners(t, gulf, "a", "b", "c")
	meet(b, c)
	check(c.State.AdmitPartner(gateway(gulf).Proof))
	check(gulf.State.AdmitPartner(gateway(c).Proof))

	terms := c.State.Treaty()
	if class, _ := terms.Member("gulf").Class("tier-5"); terms.Classes[class].Name != "trained" || terms.MayRule("bridge", "gulf", "tier-5") {
		t.Errorf("its highest level is %s, or it may rule", terms.Classes[class].Name)
	}
	if behind := c.State.PartnersBefore(metadata.Protocol3); len(behind) > 0 {
		t.Errorf("%v are taken to run an earlier release", behind)
	}
}

func TestWhoCannotAdmit(t *testing.T) {
	a, b, c := registrars()
	gulf, other := admit(small("gulf"), a, b), small("other")
	meet(a, b, c, gulf)
	check(other.Join(inForce(a), nil))
	refused(t, errOf(gulf.Admit(other.Public()...)), "not a registrar")
	twin := small("gulf")
	check(twin.Join(inForce(a), nil))
	refused(t, errOf(c.Admit(twin.Public()...)), "has belonged to a member")
	refused(t, small("a").Join(inForce(a), nil), "names or has dropped")
	refused(t, small("x").Join(inForce(a), []treaty.NamedLevel{{Name: "crew", Class: "royal"}}), "no class")
	refused(t, errOf(treaty.Parse(bytes.Replace(inForce(a), []byte("needs = 2"), []byte("needs = 1"), 1))), "more than half")

	request := func(n *admin.Network) map[string]string {
		return map[string]string{"request": string(n.Public()[slices.IndexFunc(n.Public(), func(d metadata.Document) bool { return must(d.Open()).Kind == "join-request" })])}
	}
	// Two registrars sign regardless, for a second network of one name. So do a registrar and a newcomer, for a third.
	refused(t, c.Adopt(a.Root.Document("admission", request(twin)), b.Root.Document("admission", request(twin))), "belongs to a member")
	check(c.Adopt(a.Root.Document("admission", request(other)), gulf.Root.Document("admission", request(other))))
	wantPartners(t, c, "a", "b", "gulf")
	forged := store(other).Document("join-request", map[string]any{"treaty": a.State.TreatyDigest(), "levels": []treaty.NamedLevel{{Name: "x"}}})
	refused(t, c.Adopt(b.Root.Document("admission", map[string]string{"request": string(forged)})), "not signed by the newcomer's root")
}

func TestANewcomerFollowsTheFoundersUntilItIsDroppedOrLeaves(t *testing.T) {
	a, b, c := registrars()
	gulf, delta, late := admit(small("gulf"), a, b), admit(small("delta"), a, b), small("late")
	check(late.Join(inForce(a), nil))
	all := []*admin.Network{a, b, c, gulf, delta}
	meet(all...)
	folderOfB, folderOfC := *b, *c

	check(admin.Agree(amended(a, `"a", "b", "c"]`+"\nneeds = 2", `"a"]`+"\nneeds = 1", `highest_class = "trained"`, `highest_class = "routine"`), a, b, c))
	meet(all...)
	if class, _ := gulf.State.Treaty().Member("gulf").Class("tier-5"); gulf.State.Treaty().Version != 2 || class != 1 {
		t.Errorf("under version %d its class is %d", gulf.State.Treaty().Version, class)
	}
	must(folderOfB.Admit(late.Public()...))
	must(folderOfC.Admit(late.Public()...))
	meet(a, &folderOfB, &folderOfC)
	wantPartners(t, a, "b", "c", "delta", "gulf")

	check(admin.Agree(amended(a, "dropped = []", `dropped = ["gulf"]`), a, b, c))
	meet(all...)
	wantPartners(t, gulf)
	wantPartners(t, delta, "a", "b", "c")
	joiner := admit(small("joiner"), a)
	if meet(a, joiner); joiner.State.Withholds("gulf", "joiner") || !joiner.State.HasLeft("gulf") {
		t.Error("a dropped newcomer's reports are not relayed to the next")
	}

	for _, n := range []*admin.Network{gulf, delta} {
		check(admin.Agree(nil, n))
		check(admin.Agree(draft(a, "beyond "+n.Name()), a, b, c))
		meet(a, n)
		if wantPartners(t, n); len(n.State.Treaty().Members) != 1 || !n.State.Withholds("a", "a new partner") {
			t.Errorf("%s has not gone on alone, or may pass on what it was given", n.Name())
		}
	}
}

func TestOneFounderCannotTakeTheNewcomersWithIt(t *testing.T) {
	a, b, c := registrars()
	gulf := admit(small("gulf"), a, b)
	meet(a, b, c, gulf)
	alone := fmt.Sprintf("%s\n[admission]\nregistrars = [\"a\"]\nneeds = 1\nhighest_class = \"trained\"\n", treaty.Example([]treaty.Member{a.Member()}))
	alone = strings.NewReplacer("version = 1", "version = 2", `parent = ""`, fmt.Sprintf("parent = %q", a.State.TreatyDigest())).Replace(alone)
	check(a.Sign([]byte(alone), "b", "c"))
	meet(a, gulf)
	wantPartners(t, a)
	if gulf.State.Treaty().Version != 1 {
		t.Error("the newcomer has followed it")
	}
}

func TestANewcomerIsPartialUntilItCatchesUpAndWhileItIsPaused(t *testing.T) {
	a, b, c := registrars()
	gulf := admit(small("gulf"), a, b)
	want := func(partial bool) {
		t.Helper()
		meet(a, b, c, gulf)
		if got := metadata.MarksOf(gulf.State).Of("bridge/1").Partial; got != partial || metadata.MarksOf(a.State).Of("bridge/1").Partial {
			t.Errorf("partial: %t", got)
		}
		proven := must(metadata.Build(gulf.State.Anchor(), gulf.State.GoverningDocuments(false)...))
		if version := gulf.State.PolicyVersion(nil); version != c.State.PolicyVersion(nil) || version != proven.PolicyVersion(nil) {
			t.Error("the policy versions differ")
		}
	}
	arrive := func() {
		check(gulf.Add(metadata.NewCatchUp(store(gulf), metadata.AdmissionsOf(gulf.State).OwedCatchUp())))
	}
	want(true)
	arrive()
	want(false)
	for _, paused := range []bool{true, false} {
		check(c.Add(c.State.NewPause(c.Root, "gulf", paused)))
		want(true)
	}
	arrive()
	want(false)
}

// Founders and newcomers act on what each has heard, and hear at random. Some decline a kind. Two newcomers may share a name.
func TestAdmissionsInAnyOrderGiveOnePolicy(t *testing.T) {
	t.Parallel()
	seeds := *admissionSeeds
	if testing.Short() {
		seeds = 3
	}
	admitted := 0
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 9))
		a, b, c := registrars()
		check(admin.Agree(amended(a, "\nurgent = ", "\noptional = [\"meter\"]\nurgent = "), a, b, c))
		founders, newcomers := []*admin.Network{a, b, c}, []*admin.Network{small("x"), small("y"), small("y"), small("z")}
		certain, certainAt := small("w"), random.IntN(24)
		all := slices.Concat(founders, newcomers, []*admin.Network{certain})
		for step := range 24 {
			if step == certainAt { // so that no story is without an admission
				admit(certain, a, c)
			}
			founder, newcomer := founders[random.IntN(3)], newcomers[random.IntN(4)]
			// Much of this is refused, and rightly.
			switch random.IntN(9) {
			case 8:
				n := all[random.IntN(len(all))]
				if doc, err := metadata.NewDecline(n.State, n.Root, "meter", random.IntN(3) > 0); err == nil {
					_ = n.Add(doc)
				}
			case 0:
				_ = all[random.IntN(len(all))].Adopt(all[random.IntN(len(all))].Public()...)
			case 1:
				_ = admin.Agree(amended(a, "dropped = []", []string{"dropped = []", `dropped = ["z"]`}[random.IntN(2)], "# A treaty", fmt.Sprint("# ", step)), founders...)
			default:
				if len(newcomer.State.Applications()) == 0 {
					_ = newcomer.Join(inForce(founder), nil)
				}
				_, _ = founder.Admit(newcomer.Public()...)
			}
		}
		var docs []metadata.Document
		for _, n := range all {
			docs = append(docs, n.Public()...)
		}
		var first *metadata.State
		for _, n := range all {
			random.Shuffle(len(docs), func(i, j int) { docs[i], docs[j] = docs[j], docs[i] })
			for some := range slices.Chunk(docs, 1+len(docs)/(1+random.IntN(6))) {
				_ = n.Adopt(some...) // those of networks that never joined are left out
			}
			if first == nil {
				first = n.State
			}
			m := first.Treaty().Member(n.Name())
			if isMember := m != nil && m.RootKey == n.Member().RootKey; isMember != (len(n.State.Partners()) > 0) {
				t.Fatalf("seed %d: %s has the partners %v, and a founder has %v", seed, n.Name(), n.State.Partners(), first.Partners())
			} else if isMember && (n.State.PolicyVersion(nil) != first.PolicyVersion(nil) || !slices.Equal(classesOf(n.State, all), classesOf(first, all))) {
				t.Fatalf("seed %d: %s has another policy", seed, n.Name())
			} else if isMember && !reflect.DeepEqual(verdictsOf(n.State, all, seed), verdictsOf(first, all, seed)) {
				t.Fatalf("seed %d: %s gives other verdicts", seed, n.Name())
			} else if declined := first.Sharing().Declined(n.Name()); isMember && metadata.MarksOf(n.State).Of("meter/1").NotHeld != (len(declined) > 0) {
				t.Fatalf("seed %d: a founder takes %s to have declined %v, and it does not", seed, n.Name(), declined)
			} else if isMember && m.Admitted {
				admitted++
			}
		}
	}
	if admitted < int(seeds) {
		t.Errorf("only %d were admitted", admitted)
	}
}

// verdictsOf judges some facts on which every network may have reported, member or not.
func verdictsOf(s *metadata.State, all []*admin.Network, seed uint64) (verdicts []verdict.Verdict) {
	random, evidence := rand.New(rand.NewPCG(seed, 10)), timeline.Evidence{}
	for _, a := range all {
		for _, b := range all {
			if a.Name() < b.Name() && random.IntN(8) > 0 {
				evidence.Crossings = append(evidence.Crossings,
					timeline.Crossing{A: timeline.EraKey{Network: a.Name(), Era: 1}, B: timeline.EraKey{Network: b.Name(), Era: 1}, Back: 100})
			}
		}
	}
	policy := s.Policy(timeline.NewOrder(evidence))
	for i := range 12 {
		claims := make([]verdict.Claim, 1+random.IntN(12))
		for n := range claims {
			at := random.Int32N(int32(12 * time.Hour / record.Tick))
			claims[n] = verdict.Claim{
				Teller: record.Intern(all[random.IntN(len(all))].Name(), fmt.Sprint("crew-", random.IntN(3)), "b", "roads", fmt.Sprint("tier-", 1+random.IntN(5))),
				Seq:    uint64(n + 1), Value: record.TextValue([]string{"open", "open", "closed"}[random.IntN(3)]),
				Stamp: record.Stamp{Era: 1, Earliest: at, Latest: at + 4}, Reading: record.NoReading,
			}
		}
		verdicts = append(verdicts, new(verdict.Judge).Decide(policy, []string{"road/1", "meter/1"}[i%2], "status", claims, func(n int) record.ID { return record.ID{byte(n)} }))
	}
	return verdicts
}

func classesOf(s *metadata.State, all []*admin.Network) (classes []int8) {
	policy := s.Policy(timeline.NewOrder(timeline.Evidence{}))
	for _, n := range all {
		class, _ := policy.Counts(record.Intern(n.Name(), "crew", "b", "roads", "tier-5"))
		classes = append(classes, class)
	}
	return classes
}

func FuzzAdmission(f *testing.F) {
	a, _, _ := registrars()
	gulf := small("gulf")
	check(gulf.Join(inForce(a), nil))
	for _, doc := range gulf.Public() {
		f.Add(string(doc), string(doc))
	}
	f.Fuzz(func(t *testing.T, request, rotation string) {
		state, _ := a.State.AddShared(a.Root.Document("admission", map[string]any{"request": request, "rotations": []string{rotation}}))
		if len(state.Partners()) != 2 {
			t.Error("one signature has admitted somebody")
		}
	})
}
