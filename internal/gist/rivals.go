package gist

import (
	"sort"

	"entente/internal/record"
)

// Rivals are the numbers, by thing and session, of records that are held in
// other logs and may be copies of some in a block. No chain passes over one, so
// whoever holds the same can count both from the gist alone. They change no result.
type Rivals map[string]map[uint32][]uint64

// Add takes one thing's records.
func (all Rivals) Add(records []record.Record) {
	sessions := all[records[0].Thing]
	if sessions == nil {
		sessions = map[uint32][]uint64{}
		all[records[0].Thing] = sessions
	}
	for i := range records {
		r := &records[i]
		sessions[r.Teller.Session] = append(sessions[r.Teller.Session], r.Seq)
	}
}

// before returns how much of a chain passes over none of some numbers.
func before(chain []record.Record, numbers []uint64) int {
	for _, n := range numbers {
		if chain[0].Seq <= n && n < chain[len(chain)-1].Seq {
			chain = chain[:sort.Search(len(chain), func(i int) bool { return chain[i].Seq > n })]
		}
	}
	return len(chain)
}
