package store_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// many returns enough reports on one thing for a pass.
func (n *network) many(source, value string) []record.Record {
	records := slices.Repeat([]record.Record{n.report(source, 2, thing, value)}, logstore.ManyRecords)
	for i := range records {
		records[i].Seq = uint64(i)
	}
	return records
}

// sealPacked is seal, with a seal that covers the packing, and the tree of some records that may be others.
func (n *network) sealPacked(life frontier.Life, records, inTree []record.Record) block.Block {
	b := n.seal(life, 0, records...)
	b.Seal = block.Sort(b.Span, slices.Clone(inTree)).SignPacked(n.identity(), b.Body)
	return b
}

func TestCopiesInSeveralLogsCountOnceOnEveryReplica(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.withMock()
		first := m.many("crew", "closed")
		again := slices.Clone(first)
		for i := range again {
			again[i].Stamp.Latest++
		}
		m.push(m.sealPacked(1, first, first), m.seal(2, 0, again...), m.seal(3, 0, again[:5]...))
		w.await(time.Minute, victim.holds(counts{m.name: logstore.ManyRecords}))
		more := append(m.many("police", "closed"), again[7:]...)
		m.offer(nil, m.sealPacked(4, more, more))
		w.await(time.Minute, victim.holds(counts{m.name: 2 * logstore.ManyRecords}))
	})
}

func TestNothingOfABadBlockCountsForBeingInAPassWithAGoodOne(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.withMock()
		good, forged := m.many("crew", "closed"), m.many("police", "open")
		bad := m.seal(2, 0, forged...)
		bad.Seal = m.sealPacked(2, good, good).Seal
		m.push(m.sealPacked(1, good, good), bad)
		w.await(time.Minute, victim.alarmed("signature is not that of"))
		w.await(time.Minute, victim.holds(counts{m.name: logstore.ManyRecords}))
		if fact := victim.fact(thing); len(fact.Inputs) != 1 || fact.Inputs[0].Source != "crew" {
			w.Errorf("the inputs are %+v", fact.Inputs)
		}
	})
}

// The origin vouches for a tree, and a thief can sign that tree beside a body of its own.
func TestAThiefGainsNothingByAnHonestTree(t *testing.T) {
	inWorld(t, func(w *world) {
		origin := w.found("aldmoor", 1)
		w.boot()
		honest := origin.many("crew", "closed")
		genuine, forged := origin.sealPacked(1, honest, honest), origin.sealPacked(1, origin.many("chief", "open"), honest)
		origin.loseKey()
		reseal := block.Sort(genuine.Span, honest).Sign(origin.identity())
		s := origin.stores[0].Store
		if s.ReplaceStolenSeal(&forged, reseal) == nil || s.ReplaceStolenSeal(&genuine, reseal) != nil || genuine.Seal != reseal {
			w.Error("the new seal was put on the thief's block, or not on the honest one")
		}
	})
}
