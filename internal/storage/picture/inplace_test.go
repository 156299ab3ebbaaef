package picture

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestBusyIDsThatAreReadInPlaceGetTheRowsOfAllTheirClaims(t *testing.T) {
	t.Parallel()
	all, seeds := policies(t), uint64(8)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		rng, ids := rand.New(rand.NewPCG(seed, 4)), pairsIn(seed, 1)[0]
		l := newLodging(t, 2, pick(rng, all...))
		l.atLeisure = true
		l.save(saying(ids[0], ids[1], "same", 1)...)
		strays := pick(rng, 0, 1, 10) // how many in forty are under the other network's id
		for i, r := range history(rng) {
			if rng.IntN(40) == 0 {
				l.SetPolicy(pick(rng, all...))
			}
			r.Thing, r.HomeOnly = ids[mark(r.Teller.Network == networks[1], 1)^mark(rng.IntN(40) < strays, 1)], r.HomeOnly && seed%8 == 7
			if l.save(r); rng.IntN(3) > 0 {
				continue
			}
			l.judge()
			l.check(fmt.Sprintf("seed %d, after %d reports", seed, i+1), ids[:])
			l.checkStored(ids[0])
			if rng.IntN(8) == 0 {
				must(t, l.Partition(record.PartitionOf(pick(rng, ids[:]...))).Tend(true))
			}
		}
	}
}

// checkStored compares all of an id's rows with those of its whole group, even what no list shows.
func (l *lodging) checkStored(id string) {
	afresh, err := l.Gather(id, l.Partition(0).present(l.Policy()).Now).Rows(id)
	must(l.t, err)
	rowsOf := func(p *Partition) (rows []row) {
		p.Read(func(v View) {
			for r := range v.Facts(Filter{}) {
				rows = append(rows, row{outcome: r.whole().outcome, authorities: append([]string{}, r.authorities...)})
			}
		})
		return rows
	}
	got, want := rowsOf(l.Partition(record.PartitionOf(id))), rowsOf(afresh)
	for i := range max(len(got), len(want)) {
		if len(got) != len(want) || !got[i].agrees(&want[i]) {
			l.t.Fatalf("%s has the rows\n%+v\nwant\n%+v", id, got, want)
		}
	}
}

func TestAWriteToABusyPairCopiesAndDecodesFewClaims(t *testing.T) {
	const sources = 4000
	l, ids := newLodging(t, 1, policyWith(t, "1", inStep())), pairsIn(1, 1)[0]
	l.atLeisure = true
	l.save(saying(ids[0], ids[1], "same", 1)...)
	write := func(i int) {
		r := report(tellerOf(i%2, i%sources, i%5), uint64(i), int32(2*i), "open")
		r.Thing = ids[i%2]
		l.save(r)
	}
	for i := range sources {
		write(i)
	}
	l.judge()
	l.judge()
	host := l.Partition(record.PartitionOf(ids[1]))
	pass := groupPass{read: host, Order: Order{Near: l.isNear}, guests: guestFinder{runs: host.guests}}
	e := newGroupEvaluator(l.Policy(), nil, pass.claimsOf)
	defer e.close()
	e.inPlace, e.limits = pass.readInPlace, &l.Limits
	own, _ := host.Pack(Claims, ids[1:], 1)
	amendments, _ := e.judge(&own.Copies[0])
	judged := len(e.members[0].Facts.on(bridge.Attribute)) + len(e.members[1].Facts.on(bridge.Attribute))
	if !pass.claimsOf(ids[0]).isSpent() || judged > sources/5 || amendments[0].rows[0].inputs != sources {
		t.Errorf("%d claims are judged, for %d inputs", judged, amendments[0].rows[0].inputs)
	}
}

// A heavy id has the bytes of a busy one. Each id of its group would otherwise hold all its long texts, and those of every other.
func TestAGroupHoldsNoLongTextsOfItsOtherHeavyIDs(t *testing.T) {
	const texts, length = 40, 60_000
	l, ids := newLodging(t, 1, policyWith(t, "1", inStep())), pairsIn(1, 1)[0]
	l.save(saying(ids[0], ids[1], "same", 1)...)
	for i := range 2 * texts {
		r := report(tellerOf(i%2, 0, 2), uint64(i), int32(2*i), fmt.Sprint(i, strings.Repeat("x", length)))
		r.Thing, r.Attribute = ids[i%2], fmt.Sprint("note_", i)
		l.save(r)
	}
	l.judge()
	l.check("with long texts", ids[:])
	for end, id := range ids {
		p := l.Partition(record.PartitionOf(id))
		batch, _ := p.Pack(Claims, []string{id}, 1)
		if p.Thin(batch); batch.Size() > length || batch.Copies[0].isSpent() {
			t.Errorf("the copy of %s takes %d bytes, and is to be read in place: %v", id, batch.Size(), batch.Copies[0].isSpent())
		}
		pass := groupPass{read: l.Partition(record.PartitionOf(ids[1-end])), Order: Order{Near: l.isNear}}
		m, err := pass.readInPlace(&Packed{Thing: id, Label: 1, batch: batch}, new(Live)) // as if it had been busy before
		if must(t, err); m.Size() > length || !m.Heavy() {
			t.Errorf("%s takes %d bytes when it is read in place, and has a load of %d", id, m.Size(), m.Load)
		}
	}
}
