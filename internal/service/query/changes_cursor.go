package query

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
)

// A packedFeed names each store and each time once, to keep a cursor short enough for a URL.
type packedFeed struct {
	_        struct{} `cbor:",toarray"`
	Counters []counter
	Marks    [markFields]markColumn
	Turn     record.Partition
	Clocks   []packedClock
	Logs     []frontier.Log // with no partitions
	Grown    []byte         // uvarints: for each growth of a bookmark its partition less the last one's, times the number of Logs, plus its log; and its records
	Ground   ground
}

// The fields of a packed mark.
const (
	atCounter = iota // an index of Counters
	atCount
	atState
	atAged // see packedFeed.pack
	atBegan
	atDone
	atPassBegan
	atPassFrom
	atFlags
	atCheckpoint
	atHeard
	markFields
)

// flagsOf returns a partition's flags, in the order of their bits.
func (f *feed) flagsOf(p int) []*bool {
	m := &f.Marks[p]
	return []*bool{&m.OnSummary, &f.OnTrust[p], &m.Pass.TakenOver, &m.Unconfirmed, &m.Pass.AllClears, &m.Pass.Again, &m.Pass.Redrawn, &f.Bookmarks[p].Exact, &m.OtherPolicy}
}

// A markTable has each field of each partition's mark.
type markTable [markFields][record.Partitions]uint64

func (t *markTable) put(p int, fields [markFields]uint64) {
	for field, v := range fields {
		t[field][p] = v
	}
}

func (t *markTable) columns() (columns [markFields]markColumn) {
	for field := range t {
		columns[field] = columnOf(&t[field])
	}
	return columns
}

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

// longestCursor leaves room for a filter in the 8 KiB that proxies allow the first line of a request.
const longestCursor = 7000

// encode leaves out as much of the bookmarks' growth as the cursor has no room for.
func (f *feed) encode() (cursor string) {
	short := *f
	for growths := differences.MostGrown; growths >= 0 && (cursor == "" || len(cursor) > longestCursor); growths-- {
		for p, b := range short.Bookmarks {
			short.Bookmarks[p] = b.Shortened(growths)
		}
		cursor = encodeCursor(changesCursor, short.packed())
	}
	return cursor
}

func (f *feed) packed() packedFeed {
	packed := packedFeed{Turn: f.Turn, Ground: f.Ground}
	for p, m := range f.Marks {
		packed.note(f.Heard[p])
		packed.note(m.Aged)
		packed.note(m.Pass.Began)
	}
	var marks markTable
	for p, m := range f.Marks {
		c := counter{Store: f.Stores[p], Life: m.Life}
		if !slices.Contains(packed.Counters, c) {
			packed.Counters = append(packed.Counters, c)
		}
		var flags uint64
		for bit, set := range f.flagsOf(p) {
			if *set {
				flags |= 1 << bit
			}
		}
		marks.put(p, [markFields]uint64{
			atCounter: uint64(slices.Index(packed.Counters, c)), atFlags: flags, atCount: m.Count, atState: m.State, atCheckpoint: uint64(f.Bookmarks[p].Checkpoint),
			atBegan: m.Began, atAged: packed.pack(m.Aged), atDone: m.Pass.Done, atPassBegan: packed.pack(m.Pass.Began), atPassFrom: m.Pass.From,
			atHeard: packed.pack(f.Heard[p]),
		})
	}
	packed.Marks = marks.columns()
	packed.packGrowth(&f.Bookmarks)
	return packed
}

func (p *packedFeed) packGrowth(bookmarks *[record.Partitions]differences.Bookmark) {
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

func (p *packedFeed) unpackGrowth(bookmarks *[record.Partitions]differences.Bookmark) error {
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
		bookmarks[partition].Grown = append(bookmarks[partition].Grown, differences.Growth{Log: log, Records: records})
	}
	return nil
}

func decodeFeed(cursor string) (f feed, err error) {
	packed, err := decodeCursor[packedFeed](changesCursor, cursor)
	if err != nil {
		packed, err = decodeReleasedFeed(cursor)
	}
	if packed == nil {
		return f, err
	}
	var marks markTable
	for field := range marks {
		marks[field] = packed.Marks[field].values()
	}
	for p := range f.Marks {
		if marks[atCounter][p] >= uint64(len(packed.Counters)) {
			return f, errBadCursor
		}
		c := packed.Counters[marks[atCounter][p]]
		f.Marks[p] = picture.Mark{
			Life: c.Life, Count: marks[atCount][p], State: marks[atState][p], Began: marks[atBegan][p], Aged: packed.unpack(marks[atAged][p]),
			Pass: picture.Pass{Done: marks[atDone][p], Began: packed.unpack(marks[atPassBegan][p]), From: marks[atPassFrom][p]},
		}
		f.Stores[p], f.Bookmarks[p].Checkpoint = c.Store, uint32(marks[atCheckpoint][p])
		f.Heard[p] = packed.unpack(marks[atHeard][p])
		for bit, flag := range f.flagsOf(p) {
			*flag = marks[atFlags][p]>>bit&1 != 0
		}
	}
	f.Turn, f.Ground = packed.Turn, packed.Ground
	return f, packed.unpackGrowth(&f.Bookmarks)
}
