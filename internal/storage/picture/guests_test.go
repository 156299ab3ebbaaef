package picture

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/memdisk"
)

// A lodging is a store that holds every partition, and carries its own guests.
type lodging struct {
	*Picture
	t     *testing.T
	disk  *memdisk.Disk
	logs  map[frontier.Log][]record.Record
	parts []record.Partition // that have records
	twins map[string][]string
	sent  bool // copies go as they would between stores

	atLeisure  bool
	busyClaims int

	marks  [Cargoes]map[record.Partition]Watermark
	told   bool // of the twins, since the start
	copied [Cargoes]int
}

func newLodging(t *testing.T, seed uint64, policy *verdict.Policy) *lodging {
	l := &lodging{t: t, disk: memdisk.New(seed, 0), logs: map[frontier.Log][]record.Record{}, twins: map[string][]string{}, sent: seed%3 == 0}
	if seed%5 > 1 {
		l.busyClaims = int(seed%5) - 1
	}
	l.start(policy)
	return l
}

func (l *lodging) start(policy *verdict.Policy) {
	l.Picture = Open(Config{Disk: l.disk.Mount(), Logs: l, Home: networks[0], Groups: true, Limits: Limits{RecentBytes: 2 << 10, SmallRun: 600, BusyClaims: l.busyClaims}}, policy)
	l.marks, l.told = [Cargoes]map[record.Partition]Watermark{{}, {}}, false
}

func (l *lodging) Frontier(p record.Partition) frontier.Frontier {
	var spans []frontier.Span
	for log, records := range l.logs {
		if log.Partition == p {
			spans = append(spans, frontier.Span{Log: log, Range: frontier.Range{To: uint64(len(records))}})
		}
	}
	return frontier.Of(spans)
}

func (l *lodging) Replay(span frontier.Span, yield func(frontier.Span, Things) error) (err error) {
	for at := span.Range.From; at < span.Range.To && err == nil; at++ {
		one := piece{frontier.Span{Log: span.Log, Range: frontier.Range{From: at, To: at + 1}}, l.logs[span.Log][at : at+1]}
		err = yield(one.span, one.things)
	}
	return err
}

func (l *lodging) save(records ...record.Record) {
	for _, r := range records {
		log := frontier.Log{Origin: r.Teller.Network, Life: 1, Partition: record.PartitionOf(r.Thing)}
		l.logs[log] = append(l.logs[log], r)
		l.use(r.Thing)
		if folded := record.FoldThing(r.Thing); folded != r.Thing && !slices.Contains(l.twins[folded], r.Thing) {
			l.use(folded)
			l.twins[folded], l.told = append(l.twins[folded], r.Thing), false
		}
	}
}

func (l *lodging) use(id string) {
	if at, used := slices.BinarySearch(l.parts, record.PartitionOf(id)); !used {
		l.parts = slices.Insert(l.parts, at, record.PartitionOf(id))
	}
}

func (l *lodging) twinsOf(name string) ([]string, bool) { return l.twins[name], l.twins[name] != nil }

func (l *lodging) isNear(record.Partition) bool { return !l.sent }

// fetch gives a partition the copies of some ids.
func (l *lodging) fetch(cargo Cargo, to record.Partition, ids []string) {
	var copies []*Packed
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		from := l.Partition(record.PartitionOf(id))
		if cargo == HostRows { // the partition may have no record
			_, err := from.JudgeGroups(Order{Generation: from.Generation(), Again: true, Twins: l.twinsOf, Near: l.isNear})
			must(l.t, err)
		}
		batch, _ := from.Pack(cargo, []string{id}, 1)
		if must(l.t, from.Err()); l.sent {
			var plainly PackedBatch
			spelt := wire.MustMarshal(batch)
			batch.SendTo(Formats{})
			must(l.t, wire.Unmarshal(wire.MustMarshal(batch), &plainly))
			if must(l.t, wire.Unmarshal(spelt, batch)); !slices.Equal(wire.MustMarshal(&plainly), wire.MustMarshal(batch)) {
				l.t.Fatalf("the copy of %q is another once it has been sent plainly", id)
			}
		}
		if !l.sent && cargo == Claims {
			from.Thin(batch)
		}
		copies, l.copied[cargo] = append(copies, &batch.Copies[0]), l.copied[cargo]+1
	}
	p := l.Partition(to)
	unwanted, err := p.Receive(p.Generation(), cargo, copies)
	if must(l.t, err); unwanted != nil {
		l.t.Fatalf("partition %d has kept %q, which nothing wants", to, unwanted)
	}
}

// judge brings every group up to date, and fetches only what labels say has changed.
func (l *lodging) judge() {
	for _, n := range l.parts {
		p := l.Partition(n)
		if p.Settle(); !l.told {
			ids := slices.Concat(append(slices.Collect(maps.Values(l.twins)), slices.Collect(maps.Keys(l.twins)))...)
			must(l.t, p.Retwin(p.Generation(), slices.Sorted(slices.Values(ids)), true))
		}
	}
	l.told = true
	for cargo := range Cargo(Cargoes) {
		labels, all := map[string]uint64{}, map[record.Partition]bool{}
		for _, n := range l.parts {
			changed := l.Partition(n).Labels(cargo, l.marks[cargo][n])
			maps.Insert(labels, changed.Each)
			l.marks[cargo][n], all[n] = changed.Next, changed.All
		}
		for _, n := range l.parts {
			p, stale := l.Partition(n), []string{}
			must(l.t, p.Guests(p.Generation(), cargo, func(id string, label uint64) {
				if now, named := labels[id]; now != label && (named || all[record.PartitionOf(id)]) {
					stale = append(stale, id)
				}
			}))
			l.fetch(cargo, n, stale)
		}
		for _, n := range l.parts {
			p := l.Partition(n)
			for order := (Order{Generation: p.Generation(), Cargo: cargo, Twins: l.twinsOf, AtLeisure: l.atLeisure, Near: l.isNear}); ; order.Again = true {
				needs, err := p.JudgeGroups(order)
				if must(l.t, err); len(needs.Lacking[Claims])+len(needs.Lacking[HostRows]) == 0 {
					break
				}
				l.fetch(Claims, n, needs.Lacking[Claims])
				l.fetch(HostRows, n, needs.Lacking[HostRows])
			}
		}
	}
}

// A reflection is all that the rows of an id let a reader learn.
type reflection struct {
	Facts, Things, Shared []answer.Summary
	Pairs                 []sameas.Pair
}

func reflectionOf(p *Partition, id string) (r reflection) {
	p.Read(func(v View) {
		only := Filter{Key: answer.Key{Thing: id}}
		for row := range v.Facts(only) {
			if r.Facts = append(r.Facts, row.Summary()); row.memo().Abroad != nil {
				shared, _, _ := row.WithoutHomeOnly()
				r.Shared = append(r.Shared, shared)
			}
		}
		for row := range v.Things(only) {
			r.Things = append(r.Things, row.Summary())
		}
		for thing, pair := range v.Pairs(id) {
			if thing == id {
				r.Pairs = append(r.Pairs, pair)
			}
		}
	})
	return r
}

// check compares the rows of each id, and the totals, with what its Group gives when gathered afresh.
func (l *lodging) check(when string, ids []string) {
	members := NewMembers(l.Policy(), timeline.Instant{}, 0)
	for missing := ids[:1]; len(missing) > 0; missing = members.Missing(ids, true) {
		m := l.Partition(record.PartitionOf(missing[0])).Members(missing[:1], Wanted{}, 1)[0]
		m.Twins = l.twins[m.Thing]
		members.Add(m)
	}
	var got, want Totals
	for _, id := range ids {
		afresh, err := members.Rows(id)
		must(l.t, err)
		p := l.Partition(record.PartitionOf(id))
		shown, right := reflectionOf(p, id), reflectionOf(afresh, id)
		if len(members.Reach(id, true)) == 1 && members.Member(id).Links == nil { // an id that is alone finds those from its claims
			right.Shared = nil
		}
		if must(l.t, p.Err()); !reflect.DeepEqual(shown, right) {
			l.t.Fatalf("%s: %s shows\n%+v\nwant\n%+v", when, id, shown, right)
		}
		want = want.Plus(afresh.LastTotals())
	}
	for _, n := range l.parts {
		got = got.Plus(l.Partition(n).LastTotals())
	}
	if got != want {
		l.t.Fatalf("%s: the totals are %v, want %v", when, got, want)
	}
}

// saying returns the records by which both networks say a word of a pair.
func saying(a, b, word string, generation uint32) (records []record.Record) {
	for n := range networks {
		for _, r := range sameas.Records([2]string{a, b}, word, generation, 0, tellerOf(n, 9, 4)) {
			r.Stamp.Era = eraOf(n, 0)
			records = append(records, r)
		}
	}
	return records
}

func TestGuestsShowWhatGroupsGatheredAfreshDo(t *testing.T) {
	t.Parallel()
	seeds := uint64(40)
	if testing.Short() {
		seeds = 4
	}
	policies := []*verdict.Policy{
		policyWith(t, "1", inStep()), policyWith(t, "2", timeline.Evidence{}),
		policyWith(t, "3", inStep(), verdict.Source{Network: networks[0], Name: "source-2"}),
		policyWith(t, "4", inStep(), verdict.Source{Network: networks[1], Name: "source-9"}),
	}
	for seed := range seeds {
		rng, l := rand.New(rand.NewPCG(seed, 68)), newLodging(t, seed, policies[0])
		var ids []string
		for n := range 6 {
			ids = append(ids, fmt.Sprintf("bridge/%c%d", 'a'+n, seed))
		}
		if tidy := seed%2 == 0; !tidy {
			ids = append(ids, fmt.Sprint("bridge/A", seed))
		}
		for round := range uint32(12) {
			records := tangle(rng, rng.IntN(12), 4)
			for i := range records {
				records[i].Thing = pick(rng, ids...)
			}
			if n := rng.IntN(3); seed%2 == 0 { // whose groups are mostly plain
				records = slices.DeleteFunc(records, func(r record.Record) bool {
					return (r.HomeOnly || r.Extra != nil && r.Extra.Ruling != "") && rng.IntN(8) > 0
				})
				third := ids[n+int(seed/2%2)*n/2]
				records = append(records, saying(pick(rng, ids[n], third), ids[n+3], pick(rng, "same", "same", "same", "undo"), 2*round+2)...)
			} else {
				pair := rng.Perm(len(ids))
				said := saying(ids[pair[0]], ids[pair[1]], pick(rng, "same", "same", "same", "undo", "undo", "apart", "part"), 2*round+2)
				records = append(records, slices.DeleteFunc(said, func(record.Record) bool { return rng.IntN(12) == 0 })...)
			}
			l.save(records...)
			switch rng.IntN(10) {
			case 0:
				l.Close()
				l.start(pick(rng, policies...))
			case 1:
				l.disk.CutPower()
				l.start(l.Policy())
			case 2, 3:
				l.SetPolicy(pick(rng, policies...))
			case 4:
				l.Drop(pick(rng, l.parts...))
				l.told = false
			case 5:
				continue
			case 6:
				l.sent = !l.sent
			}
			for i := 0; (seed+uint64(round))%4 == 0 && i < len(l.parts); i++ {
				p := l.Partition(l.parts[i])
				p.Settle()
				p.judgeAhead(nil)
			}
			l.atLeisure = (seed+uint64(round))%3 > 0
			l.judge()
			l.check(fmt.Sprintf("seed %d, round %d", seed, round), ids)
			for _, n := range l.parts {
				if rng.IntN(3) == 0 {
					must(t, l.Partition(n).Tend(true))
				}
			}
		}
	}
}

// linkedPairs returns a lodging in which so many pairs have been proposed, agreed, reported on and judged.
func linkedPairs(t *testing.T, pairs int) *lodging {
	l := newLodging(t, 1, policyWith(t, "1", inStep()))
	l.atLeisure = true
	for signer := range networks {
		for n := range pairs {
			ids := [2]string{fmt.Sprint("bridge/a", n), fmt.Sprint("bridge/b", n)}
			l.save(saying(ids[0], ids[1], "same", 1)[2*signer:][:2]...)
			for source := range 20 {
				r := report(tellerOf(signer, source, 2), 1, 1, "open")
				r.Thing = ids[signer]
				l.save(r)
			}
		}
		l.copied = [Cargoes]int{}
		l.judge()
	}
	return l
}

func TestAnAgreedPairIsJudgedOnceAndKeepsOneCopyOfClaims(t *testing.T) {
	const pairs = 20
	l := linkedPairs(t, pairs)
	guests, before := 0, l.Work()
	for _, n := range l.parts {
		must(t, l.Partition(n).Guests(0, Claims, func(string, uint64) { guests++ }))
	}
	l.SetPolicy(policyWith(t, "2", timeline.Evidence{}))
	l.copied = [Cargoes]int{}
	if l.judge(); guests != pairs || l.Work()-before != pairs || l.copied[Claims] != 0 {
		t.Errorf("%d pairs have %d guests, and a new policy judges %d facts and copies %d", pairs, guests, l.Work()-before, l.copied[Claims])
	}
}

func TestARestartJudgesNoGroupAndCopiesNoGuest(t *testing.T) {
	l := linkedPairs(t, 20)
	l.Close()
	l.start(policyWith(t, "1", inStep()))
	l.copied = [Cargoes]int{}
	if l.judge(); l.Work() != 0 || l.copied != [Cargoes]int{} {
		t.Errorf("it judges %d facts, and makes %v copies", l.Work(), l.copied)
	}
}

func TestTheWorkOnEachLinkToOneIDDoesNotGrowWithTheOthers(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	each := func(links int) float64 {
		p, ids := Open(Config{}, policy).Partition(0), []string{"road/none"}
		for n := range links {
			ids = append(ids, fmt.Sprint("road/", n))
			closed := report(tellerOf(0, 1, 4), 1, 1, "closed")
			closed.Thing = ids[n+1]
			for _, r := range []record.Record{closed, sameas.Record(ids[0], ids[n+1], "same", 1), sameas.Record(ids[n+1], ids[0], "same", 1)} {
				r.Teller, r.Stamp = closed.Teller, closed.Stamp
				p.Apply([]record.Record{r})
			}
		}
		slices.Sort(ids)
		batch, _ := p.Pack(Claims, ids, 1<<30)
		e := newGroupEvaluator(policy, nil, func(id string) *Packed {
			at, _ := slices.BinarySearch(ids, id)
			return &batch.Copies[at]
		})
		defer e.close()
		return testing.AllocsPerRun(1, func() {
			e.Reset()
			for i := range links {
				if amendments, _ := e.judge(&batch.Copies[i]); len(amendments) != 1 || amendments[0].rows[0].marks&showsHazard == 0 {
					t.Fatalf("%s gets %+v", ids[i], amendments)
				}
			}
		}) / float64(links)
	}
	if few, many := each(100), each(1000); many > 2*few {
		t.Errorf("each of 1,000 links makes %.0f objects, and each of 100 makes %.0f", many, few)
	}
}

func FuzzCopiesFromAnotherStore(f *testing.F) {
	policy := policyWith(f, "1", inStep())
	p := filled(policy, append(tangle(rand.New(rand.NewPCG(1, 68)), 30, 4), saying("bridge/1", "bridge/2", "same", 1)...)...)
	batch, _ := p.Pack(Claims, []string{"bridge/1", "bridge/2"}, 1<<30)
	spelt := wire.MustMarshal(batch)
	f.Add(spelt, batch.clips.Size(), []byte{0, 1, 0, 0})
	batch.SendTo(Formats{})
	f.Add(wire.MustMarshal(batch), 0, []byte{})
	f.Fuzz(func(_ *testing.T, sent []byte, label int, body []byte) {
		var w run.Writer // which gives the body its checksums
		for _, b := range body {
			w.Byte(b)
		}
		w.End(run.Key{Thing: "bridge/1"}, uint64(label))
		for _, sent := range [][]byte{sent, wire.MustMarshal(w.Close())} {
			var got PackedBatch
			if wire.Unmarshal(sent, &got) != nil {
				continue
			}
			e := newGroupEvaluator(policy, nil, func(string) *Packed { return nil })
			for i := range got.Copies {
				e.lodge("bridge/2", &got.Copies[i], "")
			}
			e.close()
			_, _ = wire.Marshal(&got)
		}
	})
}
