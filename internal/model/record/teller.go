package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// A Teller is one boot of one witness, with the standing that its network gave
// its source. A witness is a source itself, or something that it names and speaks
// for, such as one MQTT topic. Tellers come only from Intern, so equal tellers are the same pointer.
//
// A merge looks at some teller for every record and claim, so what it reads is kept to
// half a cache line, and tellers lie side by side.
type Teller struct {
	*names

	// Hash covers all the names, and is the same in every process.
	Hash uint64

	// These numbers are dense, and mean something only inside this process.
	// They may be compared for equality; their order must reach no answer.
	Index          uint32 // the teller itself; see TellerAt
	Session        uint32 // the Index of the first teller of this network, source, boot and witness
	Witness        uint32 // shared by tellers of one network, source and witness
	AuthorityIndex uint32 // shared by tellers whose authorities have one name
}

// names are the rest of a Teller.
type names struct {
	row     string // source, boot, authority and level as a row spells them
	Network string
	teller  *Teller

	// SessionKey is the same for a session in every process, and is stored. It is
	// SourceKey, with 24 bits of the SHA-256 of source and joined boot, as texts, below it.
	SessionKey uint64
	// Size is the bytes in the four names of a row.
	Size int
	// SourceIndex is a number like a Teller's Witness, shared by tellers of one network and source.
	SourceIndex uint32

	Source, Boot, Authority, Level string
	WitnessName                    string // empty when the source speaks for itself
	JoinedBoot                     string // what formats store and Intern takes; see JoinBoot
}

// Nobody has no names, and its numbers mean nothing. It stands where a teller is needed and none is meant.
var Nobody = &Teller{names: new(names)}

// A slab is tellers whose Index differs only in its low bits.
type slab [slabTellers]Teller

const slabTellers = 1024

// witnessMark is in no UTF-8 text, and so in no boot that a source can send.
const witnessMark = "\xff"

// JoinBoot returns what stored formats hold in the place of a boot: the boot alone,
// or the boot, the byte 0xff and a witness. Whatever keeps two boots apart, such as
// pruning, then keeps two witnesses apart.
func JoinBoot(boot, witness string) string {
	if witness == "" {
		return boot
	}
	return boot + witnessMark + witness
}

// tellers is shared by the whole process, so that tens of millions of claims
// can name their teller in four bytes.
var tellers struct {
	byHash atomic.Pointer[tellerTable]
	slabs  atomic.Pointer[[]*slab]

	mu          sync.Mutex
	count       uint32
	networks    map[string]string
	authorities map[string]uint32

	sessions, sources, witnesses firsts

	rows        strings.Builder  // the latest tellers'; allocated together, they are one object to collect
	bytes       map[string]int64 // by network
	sourceBytes []int64          // by SourceIndex
}

// A tellerTable is an open-addressed hash table, at most half full, that is read
// without a lock. A block can name 50,000 tellers, and a sync.Map takes several
// times as many cache misses to find each.
type tellerTable []atomic.Pointer[names]

// tellerSeed keeps a partner from choosing names that collide in the table.
var tellerSeed = maphash.MakeSeed()

// find returns a teller's names, or nil and the slot where they belong.
func (table tellerTable) find(network, row string) (*names, *atomic.Pointer[names]) {
	for i := maphash.String(tellerSeed, row); ; i++ {
		slot := table.slot(i)
		if t := slot.Load(); t == nil || t.row == row && t.Network == network {
			return t, slot
		}
	}
}

func (table tellerTable) slot(hash uint64) *atomic.Pointer[names] {
	return &table[hash&uint64(len(table)-1)]
}

// Intern returns the one Teller with these names. The boot is one from JoinBoot.
func Intern(network, source, boot, authority, level string) *Teller {
	var buf [128]byte
	row := AppendTellerNames(buf[:0], source, boot, authority, level)
	return internRow(network, unsafe.String(&row[0], len(row)))
}

// internRow takes a row that is known to hold exactly four texts, and keeps only a copy.
func internRow(network, row string) *Teller {
	if table := tellers.byHash.Load(); table != nil {
		if found, _ := table.find(network, row); found != nil {
			return found.teller
		}
	}
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	table := tellers.byHash.Load()
	if table == nil || 2*int(tellers.count) >= len(*table) {
		table = new(make(tellerTable, max(4*tellers.count, 1024)))
		for i := range tellers.count {
			t := TellerAt(i)
			_, slot := table.find(t.Network, t.row)
			slot.Store(t.names)
		}
		tellers.byHash.Store(table)
	}
	found, slot := table.find(network, row)
	if found != nil {
		return found.teller
	}
	t := newTeller(network, row)
	slot.Store(t.names)
	return t
}

// newTeller makes the teller of a row that has none. The caller holds the lock.
func newTeller(network, row string) *Teller {
	t := nextTeller()
	t.row, t.Network = keepRow(row), shareNetwork(network)
	t.Hash = xxh3.HashStringSeed(t.row, xxh3.HashString(t.Network))
	r := reader{rest: t.row}
	t.Source, t.JoinedBoot = r.text(), r.text()
	t.Boot, t.WitnessName, _ = strings.Cut(t.JoinedBoot, witnessMark)
	session := t.row[:len(t.row)-len(r.rest)]
	t.SessionKey = SourceKey(t.Source) | leadingBits(session)>>(64-BootKeyBits)
	t.Authority, t.Level = r.text(), r.text()
	t.Size = len(t.Source) + len(t.JoinedBoot) + len(t.Authority) + len(t.Level)
	t.number()
	charge(t)
	return t
}

// number gives a new teller the numbers of earlier ones that share its names, or else fresh ones. The caller holds the lock.
func (t *Teller) number() {
	ofSource := func(u *Teller) bool { return u.Source == t.Source && u.Network == t.Network }
	t.Session = tellers.sessions.first(t, hashOf(t.Network, t.Source, t.JoinedBoot), func(u *Teller) bool { return ofSource(u) && u.JoinedBoot == t.JoinedBoot }).Index
	t.SourceIndex = tellers.sources.count + tellers.witnesses.count
	t.SourceIndex = tellers.sources.first(t, hashOf(t.Network, t.Source, ""), ofSource).SourceIndex
	if t.Witness = t.SourceIndex; t.WitnessName != "" {
		t.Witness = tellers.sources.count + tellers.witnesses.count
		t.Witness = tellers.witnesses.first(t, hashOf(t.Network, t.Source, t.WitnessName), func(u *Teller) bool { return ofSource(u) && u.WitnessName == t.WitnessName }).Witness
	}
	var known bool
	if t.AuthorityIndex, known = tellers.authorities[t.Authority]; !known {
		t.AuthorityIndex = uint32(len(tellers.authorities))
		tellers.authorities[t.Authority] = t.AuthorityIndex
	}
}

// keepRow returns a copy of a row. The caller holds the lock.
func keepRow(row string) string {
	const chunk = 64 << 10
	rows := &tellers.rows
	if len(row) > chunk/16 {
		return strings.Clone(row)
	} else if rows.Cap()-rows.Len() < len(row) {
		rows.Reset()
		rows.Grow(chunk)
	}
	rows.WriteString(row)
	return rows.String()[rows.Len()-len(row):]
}

// nextTeller returns a teller that has only its Index. The caller holds the lock.
func nextTeller() *Teller {
	if tellers.count%slabTellers == 0 {
		slabs := cmp.Or(tellers.slabs.Load(), new([]*slab))
		next, theirs := new(slab), new([slabTellers]names)
		for i := range next {
			next[i].names, theirs[i].teller = &theirs[i], &next[i]
		}
		tellers.slabs.Store(new(append(*slabs, next)))
	}
	t := TellerAt(tellers.count)
	t.Index, tellers.count = tellers.count, tellers.count+1
	return t
}

// BootKeyBits is how many low bits of a SessionKey tell one source's sessions apart.
const BootKeyBits = 24

// SourceKey returns the first 40 bits of the SHA-256 of a source's name, followed by zeros.
func SourceKey(source string) uint64 { return leadingBits(source) >> BootKeyBits << BootKeyBits }

func leadingBits(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.BigEndian.Uint64(sum[:])
}

// shareNetwork returns the one copy of a network's name. The caller holds the lock.
func shareNetwork(name string) string {
	shared, ok := tellers.networks[name]
	if !ok {
		if shared = strings.Clone(name); tellers.networks == nil {
			tellers.networks, tellers.authorities, tellers.bytes = map[string]string{}, map[string]uint32{}, map[string]int64{}
		}
		tellers.networks[shared] = shared
	}
	return shared
}

// TellerAt returns the teller whose Index is i.
func TellerAt(i uint32) *Teller { return &(*tellers.slabs.Load())[i/slabTellers][i%slabTellers] }

// CompareTellers orders tellers by network, source, joined boot, authority and level.
func CompareTellers(a, b *Teller) int {
	if c := strings.Compare(a.Network, b.Network); c != 0 {
		return c
	}
	if c := strings.Compare(a.Source, b.Source); c != 0 {
		return c
	}
	return cmp.Or(strings.Compare(a.JoinedBoot, b.JoinedBoot),
		strings.Compare(a.Authority, b.Authority), strings.Compare(a.Level, b.Level))
}
