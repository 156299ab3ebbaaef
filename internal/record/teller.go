package record

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// A Teller is one boot of one source, with the standing that its network gave
// it. Tellers come only from Intern, so equal tellers are the same pointer.
type Teller struct {
	Network, Source, Boot, Authority, Level string

	// These numbers are dense, and mean something only inside this process.
	// They may be compared for equality; their order must reach no answer.
	Index   uint32 // the teller itself; see TellerAt
	Session uint32 // shared by tellers of one network, source and boot
	Witness uint32 // shared by tellers of one network and source

	// Hash covers all five names, and is the same in every process.
	Hash uint64

	row string // source, boot, authority and level as a row spells them
}

// tellers is shared by the whole process, so that tens of millions of claims
// can name their teller in four bytes.
var tellers struct {
	byKey   sync.Map // network and row -> *Teller
	byIndex atomic.Pointer[[]*Teller]

	mu        sync.Mutex
	all       []*Teller
	sessions  map[[2]string]uint32
	witnesses map[[2]string]uint32
}

type tellerKey struct{ network, row string }

// Intern returns the one Teller with these names.
func Intern(network, source, boot, authority, level string) *Teller {
	var buf [128]byte
	row := appendText(appendText(appendText(appendText(buf[:0], source), boot), authority), level)
	return internRow(network, string(row))
}

// internRow takes a row that is known to hold exactly four texts.
func internRow(network, row string) *Teller {
	if t, ok := tellers.byKey.Load(tellerKey{network, row}); ok {
		return t.(*Teller)
	}
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	key := tellerKey{strings.Clone(network), strings.Clone(row)}
	if t, ok := tellers.byKey.Load(key); ok {
		return t.(*Teller)
	}
	t := &Teller{Network: key.network, row: key.row, Index: uint32(len(tellers.all))}
	t.Hash = xxh3.HashStringSeed(t.row, xxh3.HashString(t.Network))
	r := reader{rest: t.row}
	t.Source, t.Boot = r.text(), r.text()
	session := t.row[:len(t.row)-len(r.rest)]
	t.Authority, t.Level = r.text(), r.text()
	t.Session = number(&tellers.sessions, [2]string{t.Network, session})
	t.Witness = number(&tellers.witnesses, [2]string{t.Network, t.Source})

	tellers.all = append(tellers.all, t)
	all := tellers.all
	tellers.byIndex.Store(&all)
	tellers.byKey.Store(key, t)
	return t
}

func number(numbers *map[[2]string]uint32, key [2]string) uint32 {
	if *numbers == nil {
		*numbers = map[[2]string]uint32{}
	}
	n, ok := (*numbers)[key]
	if !ok {
		n = uint32(len(*numbers))
		(*numbers)[key] = n
	}
	return n
}

// TellerAt returns the teller whose Index is i.
func TellerAt(i uint32) *Teller { return (*tellers.byIndex.Load())[i] }

// CompareTellers orders tellers by network, source, boot, authority and level.
func CompareTellers(a, b *Teller) int {
	if c := strings.Compare(a.Network, b.Network); c != 0 {
		return c
	}
	if c := strings.Compare(a.Source, b.Source); c != 0 {
		return c
	}
	return cmp.Or(strings.Compare(a.Boot, b.Boot),
		strings.Compare(a.Authority, b.Authority), strings.Compare(a.Level, b.Level))
}
