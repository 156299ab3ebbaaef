package query

import (
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// A listedFeed is the packedFeed of release 0.3.0.
type listedFeed struct {
	_        struct{} `cbor:",toarray"`
	Counters []counter
	Marks    [][]uint64 // the flags are above the counter, and the checkpoint is above the state
	Turn     record.Partition
	Clocks   []packedClock
	Logs     []frontier.Log
	Grown    []byte
}

// A countedFeed is the packedFeed of releases up to 0.2.0.
type countedFeed struct {
	_        struct{} `cbor:",toarray"`
	Counters []counter
	Marks    [][4]uint64
	Turn     record.Partition
}

// decodeReleasedFeed reads the cursor of an earlier release.
func decodeReleasedFeed(cursor string) (*packedFeed, error) {
	listed, err := decodeCursor[listedFeed](changesCursor, cursor)
	if err != nil {
		old, err := decodeCursor[countedFeed](changesCursor, cursor)
		if err != nil {
			return nil, err
		}
		listed = &listedFeed{Counters: old.Counters, Turn: old.Turn}
		for _, m := range old.Marks { // no picture of that release still counts
			listed.Marks = append(listed.Marks, []uint64{atCounter: m[0], atCount: m[1]})
		}
	}
	if len(listed.Marks) != record.Partitions {
		return nil, errBadCursor
	}
	var marks markTable
	for p, fields := range listed.Marks {
		var m [markFields]uint64
		copy(m[:], fields)
		m[atCounter], m[atFlags] = m[atCounter]%record.Partitions, m[atCounter]/record.Partitions
		m[atState], m[atCheckpoint] = m[atState]%(1<<picture.StateBits), m[atState]>>picture.StateBits
		marks.put(p, m)
	}
	return &packedFeed{Counters: listed.Counters, Marks: marks.columns(), Turn: listed.Turn, Clocks: listed.Clocks, Logs: listed.Logs, Grown: listed.Grown, Ground: groundOf(nil)}, nil
}
