package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/segfile"
)

// StateFormat is the version of the state file, and of the directory as a whole.
// Version 2 added surveys and seals of version 2 to the packs. Version 3 has maps that wait among
// its documents, which an earlier release would put in force. Version 4 has stamps and documents that
// an earlier release would misread. Version 5 has records with salts, which an earlier release would take for damage.
// Version 6 has marks that recall records, which an earlier release would let cross.
const StateFormat = 6

// StateFile is one byte of format, the state in CBOR, and a big-endian CRC-32 of both.
const StateFile = "state"

type state struct {
	WAL, Packs segfile.Manifest
	Lives      []Mark // how far each earlier life got, then the present life
	Notes      []byte
}

// A Mark says how far one life of a store had got with its two shelves.
// Peers remember the marks on its acknowledgements.
type Mark struct {
	_    struct{} `cbor:",toarray"`
	Life frontier.Life
	End  uint64
}

// ErrNotEmpty means that a directory already belongs to a store.
var ErrNotEmpty = errors.New("the directory already holds a store")

// Create writes the state of a ledger that holds nothing and has promised nothing.
func Create(disk host.Disk, notes []byte) error {
	names, err := disk.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, StateFile) {
		return ErrNotEmpty
	}
	return writeState(disk, state{Notes: notes})
}

func writeState(disk host.Disk, s state) error { return writeChecked(disk, StateFile, StateFormat, s) }

func writeChecked(disk host.Disk, name string, format byte, v any) error {
	b := append([]byte{format}, wire.MustMarshal(v)...)
	return host.WriteFile(disk, name, binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ReadNotes returns the owner's notes as last saved, or nil if they were lost.
func ReadNotes(disk host.Disk) ([]byte, error) {
	s, _, err := readState(disk)
	return s.Notes, err
}

func readState(disk host.Disk) (s state, damage []string, err error) {
	damage, err = readChecked(disk, StateFile, StateFormat, &s)
	return s, damage, err
}

// readChecked reads a file of any format up to the latest. It describes the damage if the file is missing or spoiled.
func readChecked(disk host.Disk, name string, latest byte, v any) (damage []string, _ error) {
	b, err := host.ReadFile(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return []string{name + " is missing"}, nil
	} else if err != nil {
		return nil, err
	}
	end := len(b) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return []string{name + " is damaged"}, nil
	}
	if b[0] > latest {
		return nil, fmt.Errorf("the directory is in format %d, and this release reads formats up to %d", b[0], latest)
	}
	return nil, wire.Unmarshal(b[1:end], v)
}

// Save makes the owner's notes durable, along with the list of files. Until its
// first success, damage that Open found will be found again. notes is called
// once no other save can overtake this one.
func (l *Ledger) Save(notes func() []byte) error { return l.save(notes, nil, nil) }

func (l *Ledger) save(notes func() []byte, dropWAL, dropPacks []uint32) error {
	l.saving <- struct{}{}
	defer func() { <-l.saving }()
	if notes != nil {
		l.notes = notes
	}
	if l.closed || l.notes == nil {
		return errors.New("the ledger is closed, or has not been given its owner's notes")
	}
	l.retiredWAL, l.retiredPacks = retire(l.retiredWAL, dropWAL), retire(l.retiredPacks, dropPacks)
	s := state{WAL: l.wal.Manifest(l.retiredWAL), Packs: l.packs.Manifest(l.retiredPacks), Lives: l.lives}
	s.Notes = l.notes()
	if err := writeState(l.Disk, s); err != nil {
		return fmt.Errorf("save %s: %w", StateFile, err)
	}
	l.lifeSaved.Store(true)
	return nil
}

// retire keeps files that are about to be deleted out of every save in between.
func retire(before, now []uint32) []uint32 {
	if now == nil {
		return before
	}
	return now
}

// Mark returns how far this life has got. Until the disk knows of this life, as a full one
// may never do, it is the mark of the last: after a restart that disk would seem rolled back.
func (l *Ledger) Mark() Mark {
	switch {
	case l.lifeSaved.Load():
		return Mark{Life: l.Life, End: l.end()}
	case len(l.lives) > 1:
		return l.lives[len(l.lives)-2]
	}
	return Mark{}
}

// end rises with each synced write to either shelf. A restore or a hand-over is acknowledged with only packs written.
func (l *Ledger) end() uint64 { return l.wal.End() + l.packs.End() }

// BeganSinceArrival reports whether a life that this disk does not know is dated after its first start at its present address.
func (l *Ledger) BeganSinceArrival(life frontier.Life) bool {
	first := len(l.lives) - 1
	for first > 0 && l.lives[first-1].Life.Beside(l.Life) == l.lives[first-1].Life {
		first--
	}
	return !life.Began().Before(l.lives[first].Life.Began()) && !slices.ContainsFunc(l.lives, func(m Mark) bool { return m.Life == life })
}

// Reached reports whether this disk has everything that was written up to a
// mark. If not, it is an older copy, or another disk altogether.
func (l *Ledger) Reached(m Mark) bool {
	return m == Mark{} || m.Life == l.Life || slices.ContainsFunc(l.lives, func(past Mark) bool { return past.Life == m.Life && past.End >= m.End })
}
