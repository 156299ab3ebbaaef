package picture

import (
	"encoding/binary"
	"math"
	"unsafe"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A coldMap says which of one layer's claims on a fact are skippable, and what those add to each finding.
// The claims themselves stay in the layer. It never changes, and holds for any snapshot that has the
// layer and is no older than the one that it was made from, until a rebuild. journal/cold-claims.md gives the reasons.
type coldMap struct {
	layer uint64 // its run's Sum
	basis
	sums
	live      int // the claims that are neither skippable nor spent
	condition verdict.SkipCondition
	cited     []citation
	kinds     []coldKind
	groups    []byte // a coldGroup for each group of the layer's entry
	ties      []byte // of a tieTable
}

// A basis is hashes of what the roles of one network's skippable claims depend on.
type basis struct {
	terms   uint64 // bear on all of them
	revoked uint64 // the network's sources that are
	order   uint64 // bears on those that straddle eras
}

// sums are what some inputs add to a finding.
type sums struct {
	inputs, echoes uint32 // echoes are the repeats among them
	sum, echoSum   uint64 // of their hashes, and of what is no news in those
}

// add takes an input in, or for a sign of -1 out.
func (s *sums) add(lineage verdict.Lineage, role verdict.Role, hash uint64, sign int) {
	s.inputs, s.sum, s.echoSum = s.inputs+uint32(sign), s.sum+uint64(sign)*hash, s.echoSum+uint64(sign)*noNews(lineage, role, hash)
	if lineage == verdict.Repeat {
		s.echoes += uint32(sign)
	}
}

func (s sums) plus(t sums) sums {
	return sums{s.inputs + t.inputs, s.echoes + t.echoes, s.sum + t.sum, s.echoSum + t.echoSum}
}

// A coldKind is the part that some skippable claims play, and which changes of policy they must be judged again for.
type coldKind struct {
	role      verdict.Role
	class     int8
	flags     verdict.Flags
	lineage   verdict.Lineage
	straddles bool // see verdict.Judge.Straddling
}

func (k coldKind) input() verdict.Input {
	return verdict.Input{Role: k.role, Class: k.class, Flags: k.flags}
}

// A coldGroup describes one group of claims. Its numbers are little-endian.
type coldGroup struct {
	offset [4]byte // in the entry's body
	live   [2]byte // a bit for each claim
	// None of its skippable inputs is listed before one with these.
	rank   uint8 // see billing
	era    [8]byte
	latest [4]byte
	kinds  [run.GroupClaims]uint8 // one more than the place of each claim's kind, or 0 if it is not skippable
}

const coldGroupBytes = int(unsafe.Sizeof(coldGroup{}))

// noRank is that of a group with no skippable input.
const noRank = math.MaxUint8

func (m *coldMap) groupList() []coldGroup {
	return unsafe.Slice((*coldGroup)(unsafe.Pointer(unsafe.SliceData(m.groups))), len(m.groups)/coldGroupBytes)
}

// places returns how many claims its groups have room for.
func (m *coldMap) places() int { return len(m.groups) / coldGroupBytes * run.GroupClaims }

func (g *coldGroup) at() int            { return int(binary.LittleEndian.Uint32(g.offset[:])) }
func (g *coldGroup) liveClaims() uint16 { return binary.LittleEndian.Uint16(g.live[:]) }

func (g *coldGroup) bound() listing {
	return listing{
		billing: uint32(g.rank)*(heaviest+1) + heaviest,
		era:     record.Era(binary.LittleEndian.Uint64(g.era[:])), latest: int32(binary.LittleEndian.Uint32(g.latest[:])),
	}
}

// lowerBound has the bound cover one more skippable input.
func (g *coldGroup) lowerBound(billing uint32, stamp record.Stamp) {
	if (listing{billing: billing, era: stamp.Era, latest: stamp.Latest}).compare(g.bound()) < 0 {
		g.rank = uint8(billing / (heaviest + 1))
		binary.LittleEndian.PutUint64(g.era[:], uint64(stamp.Era))
		binary.LittleEndian.PutUint32(g.latest[:], uint32(stamp.Latest))
	}
}

func (m *coldMap) bytes() int {
	return int(unsafe.Sizeof(*m)) + cap(m.groups) + cap(m.ties) + cap(m.kinds)*int(unsafe.Sizeof(coldKind{})) +
		cap(m.condition)*int(unsafe.Sizeof(verdict.Need{})) + cap(m.cited)*int(unsafe.Sizeof(citation{}))
}

// A coldWriter makes a run of cold maps.
type coldWriter struct {
	*run.Writer
	spokesmen map[uint32]*record.Teller // one teller of each authority, so that the run names few
}

func (w *coldWriter) put(key run.Key, maps []coldMap) {
	for i := range maps {
		m := &maps[i]
		for _, word := range [...]uint64{m.layer, m.terms, m.revoked, m.order, m.sum, m.echoSum} {
			w.Bits(word)
		}
		for _, n := range [...]int{int(m.inputs), int(m.echoes), m.live, len(m.condition), len(m.cited), len(m.kinds)} {
			w.Number(uint64(n))
		}
		for _, need := range m.condition {
			w.Number(uint64(need.Treaty))
			w.Number(uint64(need.Tier)<<1 | uint64(mark(need.Listed, 1)))
			w.Word(need.Era.Network)
			w.Era(need.Era.Era)
			w.Signed(need.MS)
			if w.Signed(int64(need.Until)); need.Until != 0 {
				w.Signed(int64(need.From))
			}
		}
		for _, c := range m.cited {
			if w.spokesmen[c.teller.AuthorityIndex] == nil {
				w.spokesmen[c.teller.AuthorityIndex] = c.teller
			}
			w.Teller(w.spokesmen[c.teller.AuthorityIndex])
			w.Number(uint64(c.inputs))
		}
		for _, k := range m.kinds {
			for _, b := range [...]uint8{uint8(k.role), uint8(k.class), uint8(k.flags), uint8(k.lineage)<<1 | mark(k.straddles, 1)} {
				w.Byte(b)
			}
		}
		w.Bytes(m.groups)
		w.Bytes(m.ties)
	}
	w.End(key, 0)
}

// readColdMaps reuses the room of some maps. Those that it returns are valid until the cursor moves.
func readColdMaps(c *run.Cursor, maps []coldMap) []coldMap {
	maps = maps[:0]
	for in := c.Body(); in.More(); {
		if len(maps) == cap(maps) {
			maps = append(maps, coldMap{})[:len(maps)]
		}
		maps = maps[:len(maps)+1]
		m := &maps[len(maps)-1]
		m.layer, m.terms, m.revoked, m.order, m.sum, m.echoSum = in.Bits(), in.Bits(), in.Bits(), in.Bits(), in.Bits(), in.Bits()
		m.inputs, m.echoes, m.live = uint32(in.Number()), uint32(in.Number()), int(in.Number())
		needs, cited, kinds := in.Number(), in.Number(), in.Number()
		m.condition, m.cited, m.kinds = m.condition[:0], m.cited[:0], m.kinds[:0]
		for range needs {
			treaty, tier := in.Number(), in.Number()
			need := verdict.Need{Treaty: int(treaty), Tier: int(tier >> 1), Listed: tier&1 != 0}
			need.Era.Network, need.Era.Era, need.MS = in.Word(), in.Era(), in.Signed()
			if need.Until = int32(in.Signed()); need.Until != 0 {
				need.From = int32(in.Signed())
			}
			m.condition = append(m.condition, need)
		}
		for range cited {
			m.cited = append(m.cited, citation{in.Teller(), int(in.Number())})
		}
		for range kinds {
			role, class, flags, rest := in.Byte(), in.Byte(), in.Byte(), in.Byte()
			m.kinds = append(m.kinds, coldKind{verdict.Role(role), int8(class), verdict.Flags(flags), verdict.Lineage(rest >> 1), rest&1 != 0})
		}
		m.groups, m.ties = in.Bytes(), in.Bytes()
	}
	return maps
}
