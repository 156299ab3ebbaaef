package query

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/storage/picture"
)

// A packedFeed names each store and each time once, to keep a cursor short enough for a URL.
type packedFeed struct {
	_        struct{} `cbor:",toarray"`
	Counters []counter
	Marks    [][]uint64 // see the fields below; zeros at the end are left out
	Turn     record.Partition
	Clocks   []packedClock
	Logs     []frontier.Log // with no partitions
	Grown    []byte         // uvarints: for each growth of a bookmark its partition less the last one's, times the number of Logs, plus its log; and its records
}

// A releasedFeed is the packedFeed of releases up to 0.2.0.
type releasedFeed struct {
	_        struct{} `cbor:",toarray"`
	Counters []counter
	Marks    [][4]uint64
	Turn     record.Partition
}

// The fields of a packed mark.
const (
	atCounter = iota // an index of Counters, plus the flags below
	atCount
	atState // and above it the bookmark's checkpoint
	atAged  // see packedFeed.pack
	atBegan
	atDone
	atPassBegan
	atPassFrom
	markFields
)

// These flags are above any index of a cursor's counters.
const (
	onSummary = record.Partitions << iota
	onTrust
	takenOver
	unconfirmed
	allClears
)

type counter struct {
	_     struct{} `cbor:",toarray"`
	Store string
	Life  uint64
}

// A packedClock is the earliest clock of its frame.
type packedClock struct {
	_      struct{} `cbor:",toarray"`
	Era    record.Era
	Policy uint32
	MS     int64
}

func (c packedClock) frame() picture.Frame { return picture.Frame{Era: c.Era, Policy: c.Policy} }

func (p *packedFeed) frameOf(c picture.Clock) int {
	return slices.IndexFunc(p.Clocks, func(first packedClock) bool { return first.frame() == c.Frame })
}

func (p *packedFeed) note(c picture.Clock) {
	if i := p.frameOf(c); i >= 0 {
		p.Clocks[i].MS = min(p.Clocks[i].MS, c.MS)
	} else if c != (picture.Clock{}) {
		p.Clocks = append(p.Clocks, packedClock{Era: c.Era, Policy: c.Policy, MS: c.MS})
	}
}

// clockStep is the milliseconds to which a store rounds the time of a read.
const clockStep = 1000

// pack returns one number for a clock that has been noted: its frame, and its steps from that frame's earliest.
func (p *packedFeed) pack(c picture.Clock) uint64 {
	i := p.frameOf(c)
	if i < 0 {
		return 0
	}
	return uint64(1+i) + uint64(len(p.Clocks))*uint64((c.MS-p.Clocks[i].MS)/clockStep)
}

func (p *packedFeed) unpack(n uint64) picture.Clock {
	frames := uint64(len(p.Clocks))
	if n == 0 || frames == 0 {
		return picture.Clock{}
	}
	first := p.Clocks[(n-1)%frames]
	return picture.Clock{Frame: first.frame(), MS: first.MS + int64((n-1)/frames)*clockStep}
}

func (f *feed) encode() string {
	packed := packedFeed{Turn: f.Turn}
	for _, m := range f.Marks {
		packed.note(m.Aged)
		packed.note(m.Pass.Began)
	}
	for p, m := range f.Marks {
		c := counter{Store: f.Stores[p], Life: m.Life}
		if !slices.Contains(packed.Counters, c) {
			packed.Counters = append(packed.Counters, c)
		}
		index := slices.Index(packed.Counters, c)
		if m.OnSummary {
			index += onSummary
		}
		if f.OnTrust[p] {
			index += onTrust
		}
		if m.Pass.TakenOver {
			index += takenOver
		}
		if m.Unconfirmed {
			index += unconfirmed
		}
		if m.Pass.AllClears {
			index += allClears
		}
		fields := []uint64{
			atCounter: uint64(index), atCount: m.Count, atState: m.State | uint64(f.Bookmarks[p].Checkpoint)<<picture.StateBits, atBegan: m.Began,
			atAged: packed.pack(m.Aged), atDone: m.Pass.Done, atPassBegan: packed.pack(m.Pass.Began), atPassFrom: m.Pass.From,
		}
		for len(fields) > 0 && fields[len(fields)-1] == 0 {
			fields = fields[:len(fields)-1]
		}
		packed.Marks = append(packed.Marks, fields)
	}
	packed.packGrowth(&f.Bookmarks)
	return encodeCursor(changesCursor, packed)
}

func (p *packedFeed) packGrowth(bookmarks *[record.Partitions]past.Bookmark) {
	places := map[frontier.Log]int{}
	for _, b := range bookmarks {
		for _, g := range b.Grown {
			if g.Log.Partition = 0; places[g.Log] == 0 {
				p.Logs = append(p.Logs, g.Log)
				places[g.Log] = len(p.Logs)
			}
		}
	}
	last := 0
	for partition, b := range bookmarks {
		for _, g := range b.Grown {
			g.Log.Partition = 0
			p.Grown = binary.AppendUvarint(binary.AppendUvarint(p.Grown, uint64((partition-last)*len(p.Logs)+places[g.Log]-1)), g.Records)
			last = partition
		}
	}
}

func (p *packedFeed) unpackGrowth(bookmarks *[record.Partitions]past.Bookmark) error {
	logs, partition := uint64(len(p.Logs)), uint64(0)
	for in := bytes.NewReader(p.Grown); in.Len() > 0; {
		place, err := binary.ReadUvarint(in)
		records, errRecords := binary.ReadUvarint(in)
		if err != nil || errRecords != nil || logs == 0 || place/logs >= record.Partitions-partition {
			return errBadCursor
		}
		partition += place / logs
		log := p.Logs[place%logs]
		log.Partition = record.Partition(partition)
		bookmarks[partition].Grown = append(bookmarks[partition].Grown, past.Growth{Log: log, Records: records})
	}
	return nil
}

func decodeFeed(cursor string) (f feed, err error) {
	packed, err := decodeCursor[packedFeed](changesCursor, cursor)
	if err != nil {
		if old, _ := decodeCursor[releasedFeed](changesCursor, cursor); old != nil {
			packed = &packedFeed{Counters: old.Counters, Turn: old.Turn}
			for _, m := range old.Marks { // no picture of that release still counts
				packed.Marks = append(packed.Marks, []uint64{atCounter: m[0], atCount: m[1]})
			}
		}
	}
	if packed == nil {
		return f, err
	}
	if len(packed.Marks) != record.Partitions {
		return f, errBadCursor
	}
	for p, fields := range packed.Marks {
		var m [markFields]uint64
		if copy(m[:], fields); m[atCounter]%onSummary >= uint64(len(packed.Counters)) {
			return f, errBadCursor
		}
		c := packed.Counters[m[atCounter]%onSummary]
		f.Marks[p] = picture.Mark{
			Life: c.Life, Count: m[atCount], State: m[atState] % (1 << picture.StateBits), Began: m[atBegan], OnSummary: m[atCounter]&onSummary != 0,
			Aged: packed.unpack(m[atAged]), Pass: picture.Pass{Done: m[atDone], Began: packed.unpack(m[atPassBegan]), From: m[atPassFrom], TakenOver: m[atCounter]&takenOver != 0},
		}
		f.Marks[p].Unconfirmed, f.Marks[p].Pass.AllClears = m[atCounter]&unconfirmed != 0, m[atCounter]&allClears != 0
		f.Bookmarks[p].Checkpoint = uint32(m[atState] >> picture.StateBits)
		f.Stores[p], f.OnTrust[p] = c.Store, m[atCounter]&onTrust != 0
	}
	f.Turn = packed.Turn
	return f, packed.unpackGrowth(&f.Bookmarks)
}
