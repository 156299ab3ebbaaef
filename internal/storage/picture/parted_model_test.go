package picture

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

var (
	sagaSeeds = flag.Uint64("sagas", 45, "histories of linked ids among three networks")
	firstSaga = flag.Uint64("first-saga", 0, "the seed of the first")
)

var sagaIDs = []string{idA, idB, idC, twinOfA}

// sagaValues are those of each attribute, the most cautious first. They are all that the model knows of the rule.
var sagaValues = []struct {
	attribute string
	values    []any
}{
	{"status", []any{"closed", "restricted", "open"}},
	{"load_limit_t", []any{3, 10, 40}},
	{"water_depth_cm", []any{150, 80, 5}},
}

// sagaEdits each loosen or tighten the example treaty.
var sagaEdits = [][]string{
	nil,
	{`window = "10m"`, `window = "5h"`},
	{`credible_class = "trained"`, `credible_class = "authoritative"`},
	{`hazard_at = 30`, `hazard_at = 50`},
	{`cautious = "low"`, "cautious = \"low\"\nany_class_answers = true", "any_class_answers = true\n", ""},
}

// A randomSaga is a history of linked ids, and what was shown after its last step.
type randomSaga struct {
	*saga
	*rand.Rand
	values []any
	edits  []string // of the treaty in force
	told   []string
	shown  map[string]answer.Verdict
	faults []string
}

// A licence reports whether a step may have left an id with some value that is less cautious than it had, in no queue.
type licence func(id string, now answer.Verdict) bool

func nothing(string, answer.Verdict) bool { return false }

func (s *randomSaga) tell(words ...any) { s.told = append(s.told, fmt.Sprintln(words...)) }

func (s *randomSaga) fault(format string, args ...any) {
	s.faults = append(s.faults, fmt.Sprintf(format, args...))
}

// ease is the place of a value among the saga's. No value is as loose as the last.
func (s *randomSaga) ease(v record.Value) int {
	at := slices.IndexFunc(s.values, func(value any) bool { return valueFor(value) == v })
	return (at + len(s.values)) % len(s.values)
}

// easedUnseen reports whether a fact has become less cautious, and is not in the queue.
func (s *randomSaga) easedUnseen(before, after answer.Verdict) bool {
	return s.ease(after.Value) > s.ease(before.Value) && after.Rank == 0
}

// name returns a source of a network that has not been revoked.
func (s *randomSaga) name(network int, role string) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(role, "-", n); !slices.Contains(s.revoked, verdict.Source{Network: threeNetworks[network], Name: name}) {
			return name
		}
	}
}

func (s *randomSaga) step() licence {
	order, network, value := s.Perm(3), s.IntN(len(s.treaties[len(s.treaties)-1].Members)), pick(s.Rand, s.values...)
	a, b := sagaIDs[order[0]], sagaIDs[order[1]]
	switch choice := s.IntN(30); {
	case choice < 7:
		return s.report(network, pick(s.Rand, a, a, a, twinOfA), pick(s.Rand, value, value, value, nil), "")
	case choice < 10:
		return s.report(network, a, value, fmt.Sprint("urn:bulletin:bridges:", len(s.records)+1))
	case choice < 16:
		return s.sayLink("same", a, b, pick(s.Rand, []int{0, 1}, []int{1, 0}, s.Perm(3))...)
	case choice < 18:
		return s.sayLink(pick(s.Rand, "undo", "apart"), a, b, network)
	case choice < 22:
		return s.decide(network, a, pick(s.Rand, value, value, nil))
	case choice < 25:
		source := verdict.Source{Network: threeNetworks[network], Name: s.name(network, pick(s.Rand, "officer", "officer", "chief", "crew"))}
		s.tell("revocation of", source)
		s.revoked = append(s.revoked, source)
	case choice < 27:
		members := len(s.treaties[len(s.treaties)-1].Members)
		if s.IntN(2) == 0 {
			return s.amend(threeNetworks[:members], pick(s.Rand, sagaEdits...))
		}
		s.amend(threeNetworks[:5-members], s.edits) // the third leaves or returns, which licenses nothing
	default:
		s.echo(network, a)
	}
	return nothing
}

// report is evidence, which may ease a fact as far as its own value.
func (s *randomSaga) report(network int, id string, value any, bulletin string) licence {
	grade := 3 - network/2
	s.tell(network, "reports", id, value, bulletin)
	if r := s.add(network, s.name(network, "crew"), grade, record.Record{Thing: id, Attribute: s.attribute, Value: valueFor(value)}); bulletin != "" {
		r.Extra = &record.Extra{Bulletin: bulletin}
	}
	return func(_ string, now answer.Verdict) bool { return s.ease(now.Value) <= s.ease(valueFor(value)) }
}

// echo tells one of a fact's inputs again, under any of its ids.
func (s *randomSaga) echo(network int, id string) {
	v := s.shown[id]
	if len(v.Inputs) == 0 {
		return
	}
	in, extra := pick(s.Rand, v.Inputs...), new(record.Extra)
	if in.Value == nil || in.Ruling != nil || in.Repeats != nil || !slices.Contains(append(v.SameAs, id), in.Thing) {
		return
	} else if extra.Bulletin = in.Bulletin; in.Bulletin == "" {
		extra.Repeats = fmt.Sprintf(`{"network":%q,"source":%q,"boot":"b","seq":%d}`, in.Network, in.Source, in.Seq)
	}
	s.tell(network, "echoes under", id, *in.Value, extra.Bulletin+extra.Repeats)
	s.add(network, "relay", 2*count(in.Bulletin != ""), record.Record{Thing: id, Attribute: s.attribute, Value: *in.Value, Extra: extra})
}

func count(b bool) int { return int(mark(b, 1)) }

// sayLink has each signer read a preview and sign. It licenses what every one of them was shown.
func (s *randomSaga) sayLink(word, a, b string, signers ...int) licence {
	s.tell(signers, "say", word, a, b)
	for _, network := range signers {
		before, saved := s.members(sagaIDs...), len(s.records)
		s.link(s.name(network, "officer"), word, a, b, network)
		var signing [][2]string
		if word == "same" {
			signing = [][2]string{{a, b}}
		}
		previewed := map[string]bool{}
		for _, d := range before.Preview(before.Supposing(s.records[saved:]), signing).Opened([2]string{a, b}) {
			previewed[d.Thing] = true
		}
		// The rest sign with no report in between, so this signer has held all that they do.
		rest := *s.saga
		rest.records = slices.Clone(s.records)
		for _, other := range signers[slices.Index(signers, network)+1:] {
			rest.link(s.name(other, "officer"), word, a, b, other)
		}
		after := rest.members(sagaIDs...)
		for _, id := range sagaIDs {
			was, now := s.readIn(before.Group(id, false)), s.readIn(after.Group(id, false))
			if (s.easedUnseen(was, now) || was.Rank > 0 && now.Clear) && !previewed[id] {
				s.fault("the preview of %d lacks %s, which goes from %q to %q", network, id, was.Sentence, now.Sentence)
			}
		}
	}
	return func(string, answer.Verdict) bool { return true }
}

// decide has an officer try a ruling, and then make it. It licenses what the trial showed, for the ids that it named,
// and the end of the doubts that those had lent to ids with no reports.
func (s *randomSaga) decide(network int, id string, value any) licence {
	s.tell(network, "rules on", id, value)
	before := s.members(sagaIDs...)
	s.ruleAs(network, s.name(network, "chief"), id, value)
	trial := s.readIn(before.Supposing(s.records[len(s.records)-1:]).Group(id, false))
	named, shown := append(before.Group(id, false).SameAs(), id), maps.Clone(s.shown)
	return func(other string, now answer.Verdict) bool {
		lent := slices.ContainsFunc(shown[other].Inputs, func(in answer.Input) bool { return in.Role == "doubt" && slices.Contains(named, in.Thing) })
		gone := now.Value.Kind == record.Withdrawn // as a named id may be, if the ruling suspends its link
		// Such an id, with no input of its own, may be joined instead to one that an earlier ruling has settled on the same value.
		rejoined := lent && now.Rule == "ruled" && !slices.ContainsFunc(shown[other].Inputs, func(in answer.Input) bool { return in.Role != "doubt" || !slices.Contains(named, in.Thing) }) &&
			!slices.ContainsFunc(now.SameAs, func(id string) bool { return shown[id].Value != now.Value && len(shown[id].Inputs) > 0 })
		if slices.ContainsFunc(shown[other].Inputs, func(in answer.Input) bool { return isBorrowed(in) && slices.Contains(named, in.Thing) }) &&
			now.Value == s.ownValue(before.Group(other, false)) && !s.lendsGraver(shown[other], named, now) {
			return true // it had that id's warning over a suspended link, and now has its own value
		}
		return (slices.Contains(named, other) || slices.Contains(trial.SameAs, other) || rejoined) && now.Value == trial.Value || gone && (lent || slices.Contains(named, other))
	}
}

// lendsGraver reports whether a fact had borrowed a value that is graver than it now shows from an id, other than those named, that still shows one.
func (s *randomSaga) lendsGraver(was answer.Verdict, named []string, now answer.Verdict) bool {
	return slices.ContainsFunc(was.Inputs, func(in answer.Input) bool {
		return isBorrowed(in) && !slices.Contains(named, in.Thing) && in.Value != nil && s.ease(*in.Value) < s.ease(now.Value) && s.ease(s.read(in.Thing).Value) < s.ease(now.Value)
	})
}

// ownValue returns what an id would show if no suspended link raised it.
func (s *randomSaga) ownValue(g *Group) record.Value {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolApart(b, g.joint, s.attribute)
	return b.weigh(g.policy).Value
}

// amend signs a treaty, which must do just what its preview said. It may let a report count that is newer than all those of the former value.
func (s *randomSaga) amend(members, edits []string) licence {
	s.tell("a treaty of", members, edits)
	before, draft := s.members(sagaIDs...), s.draft(members, edits...)
	supposed := before.Under(before.policy.WithTreaty(draft, "draft"))
	s.treaties, s.edits = append(s.treaties, draft), edits
	after := s.members(sagaIDs...)
	for _, id := range sagaIDs {
		was, now := s.shown[id], s.readIn(after.Group(id, false))
		want := was.Outcome()
		for d := range before.Group(id, false).Differences(supposed.Group(id, false)) {
			want = d.Draft
		}
		if got := now.Outcome(); got.Value != want.Value || got.Hazard != want.Hazard || got.Clear != want.Clear || got.Queued != want.Queued {
			s.fault("the preview gave %s as %+v, and it is %+v", id, want, got)
		}
	}
	shown := maps.Clone(s.shown)
	return func(id string, now answer.Verdict) bool {
		newest := func(v answer.Verdict) (seq uint64) {
			for _, in := range v.Inputs {
				if in.Value != nil && *in.Value == v.Value && in.Repeats == nil && in.Source != "relay" {
					seq = max(seq, in.Seq)
				}
			}
			return seq
		}
		return newest(now) > newest(shown[id])
	}
}

func (s *randomSaga) check(may licence) {
	all := s.members(sagaIDs...)
	for _, id := range sagaIDs {
		was, now := s.shown[id], s.readIn(all.Group(id, false))
		if s.shown[id] = now; s.easedUnseen(was, now) && !may(id, now) {
			s.fault("%s went from %q to %q", id, was.Sentence, now.Sentence)
		}
	}
	for _, twins := range [][2]string{{idA, twinOfA}, {twinOfA, idA}} {
		if own := s.shown[twins[0]]; s.shown[twins[1]].Hazard && own.Status != "" && !own.Hazard && own.Rank == 0 {
			s.fault("%s is %q beside its twin's hazard", twins[0], own.Sentence)
		}
	}
	for origin := range threeNetworks {
		summarised := s.summarised(origin, sagaIDs...)
		for _, id := range sagaIDs {
			whole, got := s.shown[id], s.readIn(summarised.Group(id, false))
			if (got.Value != whole.Value || got.Status != whole.Status || got.Rank > 0 != (whole.Rank > 0)) && !slices.Contains(got.Reasons, "incomplete-summary") {
				s.fault("%s is %q, and on the summary of %d %q", id, whole.Sentence, origin, got.Sentence)
			}
		}
	}
}

func TestOnlyEvidenceOrAPreviewedSignatureEasesALinkedID(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	seeds := []uint64{140, 371, 1321, 1449, 2269, 3401, 3483, 4358, 4649, 5314, 7256, 701437, 701523, 800760, 801413, 900737, 1000574, 1000590, 1001315, 1101157, 1201571, 1400181} // each of these has found a rare fault
	for n := range *sagaSeeds {
		seeds = append(seeds, *firstSaga+n)
	}
	for _, seed := range seeds {
		of := sagaValues[seed%uint64(len(sagaValues))]
		s := randomSaga{saga: newSaga(t, of.attribute), Rand: rand.New(rand.NewPCG(seed, 58)), values: of.values, shown: map[string]answer.Verdict{}}
		for _, id := range sagaIDs {
			s.shown[id] = s.read(id)
		}
		for i := 0; i < 16 && s.faults == nil; i++ {
			s.check(s.step())
		}
		if s.faults != nil {
			t.Errorf("seed %d: %s\nafter\n%s", seed, s.faults[0], strings.Join(s.told, ""))
		}
	}
}
