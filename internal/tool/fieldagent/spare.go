package fieldagent

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"example.org/entente/internal/platform/host"
)

// spareName has a second copy of each waiting report: the outbox's envelopes, end to end. Only a salvage reads them.
const spareName = "agent.spare"

// A spare is what the database knows of that file. One that does not match is written afresh.
type spare struct {
	Bytes   int64  `json:"bytes"`
	Sum     uint32 `json:"sum"` // of its last envelope
	Entries int    `json:"entries"`
	Last    uint64 `json:"last"` // it has the waiting entries up to this place
}

// spareSlack is how many sent entries are not worth rewriting the file for.
const spareSlack = 100

// keepSpare brings the file up to the outbox, before that is committed.
func (t *txn) keepSpare(f *folder) error {
	file, err := os.OpenFile(f.path(spareName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if t.Waiting > 0 && t.Spare.Entries <= 2*t.Waiting+spareSlack && t.Spare.endsIn(file) {
		return t.extendSpare(file)
	}
	// It may have the only whole copy of some, and the salvage will need it.
	if !t.outboxIsWhole() {
		t.fail(errDamaged)
		return errDamaged
	}
	f.noteWaiting(t.Waiting - int(t.Last-t.committed))
	if t.Spare = (spare{}); t.Waiting == 0 {
		return file.Truncate(0)
	}
	return t.replaceSpare(f)
}

// replaceSpare writes the file afresh. The old one stays until the new one is whole.
func (t *txn) replaceSpare(f *folder) error {
	name := f.path(spareName + ".new")
	if err := os.RemoveAll(name); err != nil { // another user may have left it
		return err
	}
	draft, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer draft.Close()
	if err := t.extendSpare(draft); err != nil {
		return err
	}
	if err := os.Rename(name, f.path(spareName)); err != nil {
		return err
	}
	return host.Dir(f.dir).Sync()
}

// extendSpare appends the entries that the file lacks.
func (t *txn) extendSpare(file *os.File) (err error) {
	// What lies beyond is from a transaction that failed.
	if err := file.Truncate(t.Spare.Bytes); err != nil {
		return err
	}
	next, out := t.Spare, bufio.NewWriter(io.NewOffsetWriter(file, t.Spare.Bytes))
	for key, value := range t.from(outboxTable, number(next.Last+1)) {
		if t.unaccepted == nil && binary.BigEndian.Uint64(key) > t.committed {
			t.unaccepted = new(next.Bytes)
		}
		stored := envelope{outboxTable, uint64(t.tx.ID()), key, value}.encode()
		if _, err = out.Write(stored); err != nil {
			break
		}
		next = spare{next.Bytes + int64(len(stored)), binary.BigEndian.Uint32(stored[len(stored)-crc32.Size:]), next.Entries + 1, binary.BigEndian.Uint64(key)}
	}
	if err == nil && next == t.Spare {
		return nil
	}
	if err = cmp.Or(err, out.Flush(), file.Sync()); err != nil {
		_ = file.Truncate(t.Spare.Bytes) // the database may need the room
		return err
	}
	t.Spare = next
	return nil
}

func (t *txn) outboxIsWhole() bool {
	whole := 0
	for range t.all(outboxTable) {
		whole++
	}
	return whole == t.Waiting
}

// spareMatches reports whether the file is as the database's last commit left it, so that no later one has accepted a report.
func (f *folder) spareMatches(t *tables) bool {
	var m memory
	t.getJSON(metaTable, memoryKey, &m)
	file, err := os.Open(f.path(spareName))
	if err != nil {
		return false
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	return err == nil && size == m.Spare.Bytes && m.Spare.endsIn(file)
}

func (s spare) endsIn(file io.ReaderAt) bool {
	var sum [crc32.Size]byte
	_, err := file.ReadAt(sum[:], s.Bytes-crc32.Size)
	return err == nil && binary.BigEndian.Uint32(sum[:]) == s.Sum
}
