package logstore

import "example.org/entente/internal/model/record"

// A stampTable has a stamp for each of some hashes. It grows by adding slabs, where a map of
// millions leaves as much garbage as it holds, and takes four times the room.
type stampTable struct {
	chains []int32 // one more than the place of each one's first entry
	slabs  [][]stampEntry
	eras   []record.Era
	eraIDs map[record.Era]int32
	count  int
}

type stampEntry struct {
	hash             uint64
	earliest, latest int32
	era, next        int32
}

const slabEntries = 1024

func (t *stampTable) bytes() int64 { return 24*int64(t.count) + 4*int64(len(t.chains)) }

func (t *stampTable) at(place int32) *stampEntry {
	return &t.slabs[(place-1)/slabEntries][(place-1)%slabEntries]
}

func (t *stampTable) link(place int32) {
	e := t.at(place)
	first := &t.chains[e.hash&uint64(len(t.chains)-1)]
	e.next, *first = *first, place
}

// entry returns that of a hash, and whether it was there before.
func (t *stampTable) entry(hash uint64) (_ *stampEntry, known bool) {
	if t.count >= len(t.chains) {
		t.chains = make([]int32, max(2*t.count, 64))
		for place := range int32(t.count) {
			t.link(place + 1)
		}
	}
	for place := t.chains[hash&uint64(len(t.chains)-1)]; place > 0; place = t.at(place).next {
		if t.at(place).hash == hash {
			return t.at(place), true
		}
	}
	if t.count%slabEntries == 0 {
		t.slabs = append(t.slabs, make([]stampEntry, slabEntries))
	}
	t.count++
	e := t.at(int32(t.count))
	e.hash = hash
	t.link(int32(t.count))
	return e, false
}

func (t *stampTable) stamp(e *stampEntry) record.Stamp {
	return record.Stamp{Era: t.eras[e.era], Earliest: e.earliest, Latest: e.latest}
}

func (t *stampTable) set(e *stampEntry, s record.Stamp) {
	era, known := t.eraIDs[s.Era]
	if !known {
		era, t.eras = int32(len(t.eras)), append(t.eras, s.Era)
		t.eraIDs[s.Era] = era
	}
	e.era, e.earliest, e.latest = era, s.Earliest, s.Latest
}
