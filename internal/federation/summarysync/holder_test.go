package summarysync

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/picture"
)

const (
	origin = "tessaly"
	bridge = "bridge/1"
)

var (
	key = Key{Origin: origin, Partition: record.PartitionOf(bridge)}
	log = frontier.Log{Origin: origin, Life: 1 << 40, Partition: key.Partition, Lane: frontier.Bulk}
	era = record.NewEra(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), 1)

	// roads are two things of the bridge's partition.
	roads = func() (names []string) {
		for i := 0; len(names) < 2; i++ {
			if name := fmt.Sprint("road/", i); record.PartitionOf(name) == key.Partition {
				names = append(names, name)
			}
		}
		return names
	}()

	// history is the origin's log. All of it is one source's, so each report replaces the last on its thing.
	history = func() (records []record.Record) {
		teller := record.Intern(origin, "crew", "b1", "roads", treaty.ExampleLevel(origin, 3))
		for i, said := range [][2]string{
			{bridge, "open"}, {roads[0], "open"}, {roads[1], "closed"}, {bridge, "closed"}, {roads[0], "closed"}, {roads[1], "open"},
			{bridge, "open"}, {roads[1], "closed"},
		} {
			records = append(records, record.Record{
				Thing: said[0], Attribute: "status", Teller: teller, Seq: uint64(i), Value: record.TextValue(said[1]), ObservedAt: record.NoReading,
				Stamp: record.Stamp{Era: era, Earliest: int32(240 * i), Latest: int32(240*i + 4)},
			})
		}
		return records
	}()
)

func spans(from, to uint64) []frontier.Span {
	return []frontier.Span{{Log: log, Range: frontier.Range{From: from, To: to}}}
}

// at returns the point before which so much of the history was saved.
func at(n int64) watermark.Point { return watermark.Point{Era: era, MS: n} }

// logs holds blocks of the history. Only the origin's can be cut.
type logs struct {
	blocks   []frontier.Span
	cuttable bool
}

func (l *logs) Frontier(record.Partition) frontier.Frontier { return frontier.Of(l.blocks) }

func (l *logs) Replay(span frontier.Span, yield func(frontier.Span, picture.Things) error) error {
	for _, b := range l.blocks {
		want := b.Range.Within(span.Range)
		if want.Len() == 0 {
			continue
		} else if l.cuttable {
			b.Range = want
		}
		set := block.Sort(b, slices.Clone(history[b.Range.From:b.Range.To]))
		if err := yield(b, func(each func([]record.Record) bool) error { set.Each(each); return nil }); err != nil {
			return err
		}
	}
	return nil
}

type signer struct{}

func (signer) KeyID() trust.KeyID         { return trust.KeyID{} }
func (signer) Sign(string, []byte) []byte { return []byte("signed") }

func policyOf(t *testing.T, revoked ...verdict.Source) *verdict.Policy {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}, {Name: origin, RootKey: "b"}}))
	if err != nil {
		t.Fatal(err)
	}
	return verdict.NewPolicy(verdict.Basis{Treaty: terms, Revoked: revoked, Order: timeline.NewOrder(timeline.Evidence{}), Version: fmt.Sprint(revoked)})
}

// A replica is a Holder with all that it needs.
type replica struct {
	*testing.T
	*Holder
	disk   host.Disk
	logs   logs
	policy *verdict.Policy
	known  Standing
	heard  watermark.Point
	stolen bool
	left   bool
}

func newReplica(t *testing.T) *replica {
	r := &replica{T: t, disk: host.Dir(t.TempDir()), policy: policyOf(t)}
	r.start()
	return r
}

func (r *replica) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *replica) start() {
	var err error
	r.Holder, err = Open(Config{
		Disk: r.disk, Logs: &r.logs, Picture: picture.Open(picture.Config{Logs: &r.logs}, r.policy),
		Policy:   func() *verdict.Policy { return r.policy },
		Later:    func(_ string, a, b watermark.Point) bool { return a.MS > b.MS },
		Heard:    func(string) watermark.Point { return r.heard },
		Stolen:   func(string, trust.KeyID) bool { return r.stolen },
		Left:     func(string) bool { return r.left },
		Withheld: func(frontier.Log) bool { return false },
	})
	r.must(err)
}

// signed has the origin answer for a piece, under a policy.
func (r *replica) signed(policy *verdict.Policy, p Piece) *Piece {
	author := Author{Picture: picture.Open(picture.Config{Logs: &logs{spans(0, uint64(len(history))), true}}, policy), Signer: signer{}}
	var err error
	p.Signed, err = author.Make(policy, &Request{Scope: p.Scope, Tiers: p.Tiers, Most: MostBody})
	r.must(err)
	return &p
}

// opening returns a piece of the first n records, for an importer that holds some of them.
func (r *replica) opening(tiers Tiers, held, n uint64) *Piece {
	var base frontier.Frontier
	if held > 0 {
		base = frontier.Of(spans(0, held))
	}
	return r.signed(r.policy, Piece{Scope: Opening(key, base, spans(held, n)), Tiers: tiers, At: at(int64(n))})
}

func (r *replica) patch(n uint64) *Piece {
	return r.signed(r.policy, r.Chain(key).Patch(nil, spans(0, n), at(int64(n))))
}

func (r *replica) keep(pieces ...*Piece) { r.must(r.Keep(pieces)) }

func (r *replica) receive(from, to uint64) { r.logs.blocks = append(r.logs.blocks, spans(from, to)...) }

// claims checks the replica's points, and that its verdicts bear them out if it holds nothing later.
func (r *replica) claims(urgent, all int64, onSummary bool) {
	r.Helper()
	got, _ := r.Look(key, r.known)
	if got.Urgent.MS != urgent || got.All.MS != all || got.Summary != onSummary {
		r.Fatalf("it claims %+v, want urgent things to %d and all to %d, with a summary: %v", got, urgent, all, onSummary)
	}
	want := map[string]record.Value{}
	for i, said := range history {
		reach := all
		if said.Thing == bridge {
			reach = urgent
		}
		if int64(i) < reach {
			want[said.Thing] = said.Value
		} else if len(r.logs.Frontier(0).Lacks(spans(uint64(i), uint64(i+1))...)) == 0 || all < urgent && said.Thing != bridge {
			delete(want, said.Thing)
		}
	}
	for _, thing := range slices.Sorted(maps.Keys(want)) {
		if v := r.verdict(thing); v.Value != want[thing] || v.Rank != 0 {
			r.Errorf("%s is %v at rank %d, want %v", thing, v.Value, v.Rank, want[thing])
		}
	}
}

func (r *replica) verdict(thing string) answer.Verdict {
	v, _ := r.Picture.Partition(key.Partition).Fact(r.policy, answer.Key{Thing: thing, Attribute: "status"}, picture.Span{Limit: 1})
	return v
}

// compared returns what comes of comparing the one chain that is due.
func (r *replica) compared() (*Lie, error) {
	r.Helper()
	due := r.Due(func(Key) watermark.Point { return r.known.Imported })
	if len(due) != 1 {
		r.Fatalf("%d chains are due", len(due))
	}
	defer r.Release(due[0])
	return r.Compare(r.Context(), due[0])
}

func TestThePointWaitsForEveryTier(t *testing.T) {
	for _, order := range [][]Tiers{{Urgent, Hazards, Rest}, {Rest, Urgent, Urgent, Hazards}, {Hazards, Rest, Urgent}, {Urgent, Later}, {Hazards, Later, Rest, Urgent}} {
		r := newReplica(t)
		var have Tiers
		for _, tier := range order {
			r.keep(r.opening(tier, 0, 6))
			switch have |= tier; {
			case have == All:
				r.claims(6, 6, true)
			case have&Urgent != 0:
				r.claims(6, 0, true)
			default:
				r.claims(0, 0, true)
			}
		}
		r.receive(0, 6)
		r.claims(6, 6, false)
		if lie, err := r.compared(); lie != nil || err != nil {
			t.Error(lie, err)
		}
	}
}

func TestAPatchNeedsThePiecesBeforeIt(t *testing.T) {
	first, second := newReplica(t), newReplica(t)
	first.keep(first.opening(All, 0, 3))
	second.keep(second.opening(All, 0, 3))
	first.keep(first.patch(6))
	last := first.patch(8)
	first.keep(last)
	first.claims(8, 8, true)

	second.keep(last)
	second.claims(3, 3, true)
	own, better := second.Hear(first.Tips()[0], watermark.Point{})
	lacking, err := first.After(own)
	if first.must(err); !better || len(lacking) != 2 {
		t.Fatal(better, len(lacking))
	}
	second.keep(lacking...)
	second.claims(8, 8, true)
	second.start()
	second.claims(8, 8, true)
}

func TestThePointWaitsForTheBase(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 4, 5))
	r.claims(0, 0, true)
	r.receive(0, 4)
	r.claims(5, 5, true)
}

func TestARecordBeyondTheCutIsJudgedBesideItsRow(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	r.receive(6, 8)
	r.claims(6, 6, true)
	if reopened, closed := r.verdict(bridge), r.verdict(roads[1]); reopened.Clear || !closed.Hazard {
		t.Errorf("before the patch: %s %s", reopened.Sentence, closed.Sentence)
	}
	r.keep(r.patch(8))
	r.claims(8, 8, true)
}

func TestAnotherPolicyGivesNoPoint(t *testing.T) {
	r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "thief"})
	r.keep(r.opening(Urgent, 0, 6), r.opening(Hazards, 0, 6), r.signed(other, *r.opening(Rest, 0, 6)))
	r.claims(0, 0, true)
	if !r.verdict(bridge).Hazard {
		t.Error("its rows are not judged")
	}
	r.keep(r.opening(All, 0, 6))
	r.claims(6, 6, true)
	r.policy = other
	r.claims(0, 0, true)
}

func TestTheTallyTellsOfASummaryThatHasGone(t *testing.T) {
	for pointless, policy := range []*verdict.Policy{policyOf(t), policyOf(t, verdict.Source{Network: origin, Name: "other"})} {
		r := newReplica(t)
		r.keep(r.signed(policy, *r.opening(All, 0, 6)))
		r.Look(key, r.known)
		r.receive(0, 6)
		if got, tally := r.Look(key, r.known); got.Summary || tally != (Tally{Stood: 1, Pointless: pointless}) {
			t.Errorf("it claims %+v, with the tally %+v", got, tally)
		}
	}
}

func TestARivalReplacesOnlyALesserChain(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	r.keep(r.opening(All, 0, 3))
	r.keep(r.opening(Urgent, 0, 8))
	r.claims(6, 6, true)
	_, before := r.Look(key, r.known)
	r.keep(r.opening(Urgent, 0, 8), r.opening(Hazards, 0, 8), r.opening(Rest, 0, 8))
	r.claims(8, 8, true)
	if _, after := r.Look(key, r.known); after.Dropped == before.Dropped {
		t.Error("a read under way was not spoilt")
	}
	r.start()
	r.claims(8, 8, true)
}

func TestASummaryIsGivenUp(t *testing.T) {
	for name, befall := range map[string]func(*replica){
		"when its key is stolen":          func(r *replica) { r.stolen = true },
		"when the import point passes it": func(r *replica) { r.known.Imported = at(slackMS + 7) },
		"when its file has been damaged": func(r *replica) {
			r.must(host.WriteFile(r.disk, r.Chain(key).links[0].place.file.name, []byte("damaged")))
		},
	} {
		r := newReplica(t)
		r.keep(r.opening(All, 0, 6))
		befall(r)
		r.bequeath()
		if got, _ := r.Look(key, r.known); got != watermark.Imported(r.known.Imported) || r.verdict(bridge).Hazard {
			t.Errorf("%s, it claims %+v", name, got)
		}
	}
}

func TestALostRecordTakesThePointBack(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	r.receive(0, 6)
	r.claims(6, 6, false)
	r.logs.blocks, r.known.Losses = nil, 1
	if got, _ := r.Glance(key, r.known); got != (watermark.Picture{}) {
		t.Errorf("at a glance it claims %+v", got)
	}
	r.claims(0, 0, false)
}

func TestAFalsePatchIsFoundOut(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	silent := r.patch(8)
	silent.Signed.Body = r.patch(7).Signed.Body
	r.keep(silent)
	r.Look(key, r.known)
	// Changing the policy does not hide it.
	r.policy = policyOf(t, verdict.Source{Network: origin, Name: "nobody"})
	r.receive(0, 6)
	r.receive(6, 8)
	r.Look(key, r.known)
	lie, _ := r.compared()
	if lie == nil || lie.Differences[0].Thing != roads[1] {
		t.Fatalf("%+v", lie)
	}
	r.must(r.Tidy())
	_, err := host.ReadFile(r.disk, lie.File)
	r.must(err)
}

func TestWhenASummaryIsWorthIt(t *testing.T) {
	const storm = 134 << 20
	for name, c := range map[string]struct {
		Forecast
		worth bool
	}{
		"nothing is known":           {Forecast{Bytes: storm}, false},
		"by satellite":               {Forecast{Bytes: storm, FarLinks: 1}, true},
		"a little by satellite":      {Forecast{Bytes: 1 << 20, FarLinks: 1}, false},
		"a little on a trickle":      {Forecast{Bytes: 240 << 10, Partitions: 85, Rate: 2e3, Measured: 3 * time.Second}, false},
		"begun by another store":     {Forecast{Bytes: storm / 8, Rate: 1e6, Measured: 3 * time.Second, Begun: true}, true},
		"plainly slow":               {Forecast{Bytes: storm, Rate: 1.8e6, Measured: time.Second}, true},
		"perhaps only starting":      {Forecast{Bytes: storm, Rate: 3e6, Measured: time.Second}, false},
		"fibre, with a busy partner": {Forecast{Bytes: storm, Rate: 1.2e6, Measured: time.Second / 2}, false},
		"fibre, a moment later":      {Forecast{Bytes: storm, Rate: 2e6, Measured: 670 * time.Millisecond}, false},
		"very slow, at a first look": {Forecast{Bytes: storm, Rate: 1.2e6, Measured: 670 * time.Millisecond}, true},
		"slow after all":             {Forecast{Bytes: storm, Rate: 3e6, Measured: 3 * time.Second}, true},
		"far, but found to be quick": {Forecast{Bytes: storm, Rate: 12e6, Measured: 3 * time.Second, FarLinks: 1}, false},
	} {
		if got := (Limits{}).Worth(c.Forecast); got != c.worth {
			t.Errorf("%s: %v", name, got)
		}
	}
}
