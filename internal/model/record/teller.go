package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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
	// They may be compared for equality; their order must reach no answer. A freed teller's go to another,
	// all but AuthorityIndex. So whatever keeps one must hold the teller, or forget it in the next Generation.
	Index          uint32 // the teller itself; see Generation.Teller
	Session        uint32 // shared by tellers of one network, source, boot and witness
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
	tag         uint32 // see tagOf

	Source, Boot, Authority, Level string
	WitnessName                    string // empty when the source speaks for itself
	JoinedBoot                     string // what formats store and Intern takes; see JoinBoot
}

// Nobody has no names, and its numbers mean nothing. It stands where a teller is needed and none is meant.
var Nobody = &Teller{names: new(names)}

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
var tellers = newRegistry()

type registry struct {
	current atomic.Pointer[Generation]
	_       [56]byte // every look-up reads that, and every new teller writes what follows

	mu          sync.Mutex
	previous    *Generation
	networks    map[string]origin
	authorities map[string]uint32
	census
	survived int64 // the bytes that the last Sweep left

	// These are read with no lock; see sweep.go.
	ceiling, step, taken, overflows atomic.Int64
	streaming                       atomic.Bool
}

func newRegistry() *registry {
	r := &registry{previous: newGeneration(0), networks: map[string]origin{}, authorities: map[string]uint32{}, census: newCensus()}
	r.current.Store(newGeneration(1))
	return r
}

// An origin is what is kept of a network for good.
type origin struct {
	name            string // the one copy
	lasting         int64  // the bytes of the authorities that it was the first to name
	made, madeBytes int64  // of all the tellers that it has had
}

// A census is what follows from the tellers that have not been freed. Each Sweep makes it again.
type census struct {
	sessions, sources, witnesses                firsts
	slabNumbers, sessionNumbers, witnessNumbers numbers // a source's is among the last

	open *slab           // the last that was begun, or nil
	rows strings.Builder // the latest tellers'; allocated together, they are one object to collect

	total       int64
	bytes       map[string]int64 // by network, of those that have a boot
	bootless    map[string]int64 // and of those that have none
	sourceBytes []int64          // by SourceIndex
	charged     int              // sources and witnesses
}

func newCensus() census { return census{bytes: map[string]int64{}, bootless: map[string]int64{}} }

// Intern returns the one Teller with these names. The boot is one from JoinBoot.
func Intern(network, source, boot, authority, level string) *Teller {
	var buf [128]byte
	row := AppendTellerNames(buf[:0], source, boot, authority, level)
	return internRow(network, unsafe.String(&row[0], len(row)))
}

// internRow takes a row that is known to hold exactly four texts, and keeps only a copy.
func internRow(network, row string) *Teller {
	tag := tagOf(row)
	if t := Current().find(tag, network, row); t != nil {
		return t
	}
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	return intern(tag, network, row)
}

// intern is internRow for a caller that holds the lock.
func intern(tag uint32, network, row string) *Teller {
	if crowded() {
		tellers.overflows.Add(1)
		sweep()
	}
	t := known(tag, network, row)
	if t == nil {
		t = newTeller(network, row)
		t.tag = tag
		Current().list(t)
	}
	return t
}

// known returns a row's teller, or nil if it has none. The caller holds the lock.
func known(tag uint32, network, row string) *Teller {
	if t := tellers.previous.find(tag, network, row); t != nil {
		return use(t.Index)
	}
	return Current().find(tag, network, row)
}

// newTeller makes the teller of a row that has none. The caller holds the lock.
func newTeller(network, row string) *Teller {
	t := nextTeller()
	n := tellers.networks[network]
	if n.made == 0 {
		n.name = strings.Clone(network)
	}
	t.row, t.Network = keepRow(row), n.name
	t.Hash = xxh3.HashStringSeed(t.row, xxh3.HashString(t.Network))
	r := reader{rest: t.row}
	t.Source, t.JoinedBoot = r.text(), r.text()
	t.Boot, t.WitnessName, _ = strings.Cut(t.JoinedBoot, witnessMark)
	session := t.row[:len(t.row)-len(r.rest)]
	t.SessionKey = SourceKey(t.Source) | leadingBits(session)>>(64-BootKeyBits)
	t.Authority, t.Level = r.text(), r.text()
	t.Size = len(t.Source) + len(t.JoinedBoot) + len(t.Authority) + len(t.Level)
	t.number()
	var met bool
	if t.AuthorityIndex, met = tellers.authorities[t.Authority]; !met {
		t.AuthorityIndex = uint32(len(tellers.authorities))
		tellers.authorities[strings.Clone(t.Authority)] = t.AuthorityIndex
		n.lasting += int64(authorityBytes + len(t.Authority))
	}
	n.made, n.madeBytes = n.made+1, n.madeBytes+charge(t)
	tellers.networks[n.name] = n
	tellers.taken.Store(tellers.total)
	return t
}

// firsts returns the first tellers of a new one's session, source and witness, any of which may be itself. The caller holds the lock.
func (t *Teller) firsts() (session, source, witness *Teller) {
	ofSource := func(u *Teller) bool { return u.Source == t.Source && u.Network == t.Network }
	session = tellers.sessions.first(t, hashOf(t.Network, t.Source, t.JoinedBoot), func(u *Teller) bool { return ofSource(u) && u.JoinedBoot == t.JoinedBoot })
	source = tellers.sources.first(t, hashOf(t.Network, t.Source, ""), ofSource)
	if witness = source; t.WitnessName != "" {
		witness = tellers.witnesses.first(t, hashOf(t.Network, t.Source, t.WitnessName), func(u *Teller) bool { return ofSource(u) && u.WitnessName == t.WitnessName })
	}
	return session, source, witness
}

// number gives a new teller the numbers of earlier ones that share its names, or else fresh ones. The caller holds the lock.
func (t *Teller) number() {
	session, source, witness := t.firsts()
	if t.Session = session.Session; session == t {
		t.Session = tellers.sessionNumbers.take()
	}
	if t.SourceIndex = source.SourceIndex; source == t {
		t.SourceIndex = tellers.witnessNumbers.take()
	}
	if t.Witness = witness.Witness; t.WitnessName == "" {
		t.Witness = t.SourceIndex
	} else if witness == t {
		t.Witness = tellers.witnessNumbers.take()
	}
}

// keepRow returns a copy of a row, which the open slab holds. The caller holds the lock.
func keepRow(row string) string {
	const chunk = 4 << 10
	rows, texts := &tellers.rows, &tellers.open.theirs.texts
	if len(row) > chunk/8 {
		*texts = append(*texts, strings.Clone(row))
		return (*texts)[len(*texts)-1]
	} else if rows.Cap()-rows.Len() < len(row) {
		rows.Reset()
		rows.Grow(chunk)
	}
	rows.WriteString(row)
	all := rows.String()
	if n := len(*texts); n == 0 || unsafe.StringData((*texts)[n-1]) != unsafe.StringData(all) {
		*texts = append(*texts, all)
	}
	return all[len(all)-len(row):]
}

// nextTeller returns a teller that has only its Index. The caller holds the lock.
func nextTeller() *Teller {
	if tellers.open == nil || tellers.open.count == slabTellers {
		tellers.open = newSlab(tellers.slabNumbers.take())
		Current().adopt(tellers.open)
	}
	tellers.open.count++
	return &tellers.open.tellers()[tellers.open.count-1]
}

// BootKeyBits is how many low bits of a SessionKey tell one source's sessions apart.
const BootKeyBits = 24

// SourceKey returns the first 40 bits of the SHA-256 of a source's name, followed by zeros.
func SourceKey(source string) uint64 { return leadingBits(source) >> BootKeyBits << BootKeyBits }

func leadingBits(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.BigEndian.Uint64(sum[:])
}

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
