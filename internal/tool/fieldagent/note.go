package fieldagent

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"hash/fnv"
	"io"
	"os"
)

// A note is what the lock file says of the database's last commit. It is not synced, so it may
// be behind the database, and is never ahead. Without it, some kinds of damage pass unseen.
type note struct {
	commit uint64
	// The rest is missing if it was torn, or written in format 2.
	whole    bool
	freeList uint32 // a checksum
	memory   []byte
}

// readNote reads the commit, and then an envelope with the checksum as its key and the memory as its value.
func (f *folder) readNote() (n note) {
	const commitSize = 8
	b, _ := os.ReadFile(f.path(lockName))
	if len(b) < commitSize {
		return n
	}
	n.commit = binary.BigEndian.Uint64(b)
	if e, size := readEnvelope(b[commitSize:]); size > 0 && e.commit == n.commit && len(e.key) == crc32.Size {
		n.whole, n.freeList, n.memory = true, binary.BigEndian.Uint32(e.key), e.value
	}
	return n
}

func (f *folder) writeNote(n note) {
	if file, err := os.OpenFile(f.path(lockName), os.O_WRONLY, 0); err == nil {
		rest := envelope{metaTable, n.commit, binary.BigEndian.AppendUint32(nil, n.freeList), n.memory}
		_, _ = file.Write(append(number(n.commit), rest.encode()...))
		file.Close()
	}
}

// noteWaiting lowers the note's count of waiting entries, before the spare drops those that were sent.
// If the process is killed before its next note, a salvage would otherwise count them as lost.
func (f *folder) noteWaiting(waiting int) {
	var m memory
	if n := f.readNote(); json.Unmarshal(n.memory, &m) == nil && waiting < m.Waiting {
		m.Waiting = waiting
		n.memory, _ = json.Marshal(m) // it has just been read from JSON
		f.writeNote(n)
	}
}

// rootsAreWhole reports whether both roots of a bbolt file match their checksums.
func rootsAreWhole(file io.ReaderAt, pageSize int) bool {
	const rootAt, sumAt = 16, 72
	for _, at := range []int{0, pageSize} {
		page, hash := make([]byte, sumAt+8), fnv.New64a()
		_, err := file.ReadAt(page, int64(at))
		if hash.Write(page[rootAt:sumAt]); err != nil || hash.Sum64() != binary.NativeEndian.Uint64(page[sumAt:]) {
			return false
		}
	}
	return true
}

// sumFreeList returns the commit of a bbolt file's newer root, and a checksum of its list of free
// pages. bbolt has none, and would write over whichever page a damaged list named.
func sumFreeList(file io.ReaderAt) (commit uint64, sum uint32) {
	const pageSizeAt, freeListAt, commitAt, overflowAt = 24, 48, 64, 12
	read := func(at int64) []byte {
		b := make([]byte, 8)
		_, _ = file.ReadAt(b, at) // what cannot be read is zero, and changes the sum
		return b
	}
	order := binary.NativeEndian
	pageSize, root := int64(order.Uint32(read(pageSizeAt))), int64(0)
	if order.Uint64(read(pageSize+commitAt)) > order.Uint64(read(commitAt)) {
		root = pageSize
	}
	list, hash := int64(order.Uint64(read(root+freeListAt)))*pageSize, crc32.NewIEEE()
	_, _ = io.Copy(hash, io.NewSectionReader(file, list, (1+int64(order.Uint32(read(list+overflowAt))))*pageSize))
	return order.Uint64(read(root + commitAt)), hash.Sum32()
}
