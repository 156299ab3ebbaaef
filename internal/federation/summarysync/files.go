package summarysync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/host"
)

// A file is pieces that came together. Each is its length and CRC-32 in four
// bytes each, then its CBOR. Names sort in the order of writing.
const (
	livePrefix    = "summary1-"
	retiredPrefix = "retired-"
	headSize      = 8
	// mostRetired is the bytes of retired files that are kept. The oldest go first.
	mostRetired = 1 << 30
)

var errDamaged = errors.New("a piece of a summary is damaged")

// A place is where a piece lies.
type place struct {
	file     *file
	at, size int
}

type file struct {
	name, origin string
	size         int64
	users        int // the files' lock guards it
}

// files are a Holder's pieces on disk. Crews were sent on their word, so a file outlasts its use.
type files struct {
	disk host.Disk

	mu   sync.Mutex
	last int64            // the number in the newest name
	live map[string]int64 // bytes, by origin
	idle []*file          // with no users, and yet to be retired

	// Only tidy uses these, one call at a time.
	retired      []file // in the order of their names, once listed
	retiredBytes int64
	listed       bool
}

// write saves some pieces of one origin. The caller is the file's first user.
func (fs *files) write(pieces []*Piece) (places []place, err error) {
	fs.mu.Lock()
	fs.last = max(fs.last+1, time.Now().UnixMicro())
	f := &file{name: fmt.Sprintf("%s%016x", livePrefix, fs.last), origin: pieces[0].Scope.Key.Origin}
	fs.mu.Unlock()
	var all []byte
	for _, p := range pieces {
		b := wire.MustMarshal(p)
		places = append(places, place{f, len(all), headSize + len(b)})
		all = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(all, uint32(len(b))), crc32.ChecksumIEEE(b))
		all = append(all, b...)
	}
	if err := host.WriteFile(fs.disk, f.name, all); err != nil {
		return nil, err
	}
	f.size = int64(len(all))
	fs.use(f, 1)
	return places, nil
}

// parse reads the piece at the front of some bytes, and returns how many it takes.
func parse(b []byte) (*Piece, int, error) {
	if len(b) < headSize || uint64(binary.BigEndian.Uint32(b)) > uint64(len(b)-headSize) {
		return nil, 0, errDamaged
	}
	body, p := b[headSize:][:binary.BigEndian.Uint32(b)], new(Piece)
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(b[4:]) || wire.Unmarshal(body, p) != nil {
		return nil, 0, errDamaged
	}
	return p, headSize + len(body), nil
}

func (fs *files) read(at place) (*Piece, error) {
	f, err := fs.disk.Open(at.file.name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b := make([]byte, at.size)
	if _, err := f.ReadAt(b, int64(at.at)); err != nil {
		return nil, err
	}
	p, _, err := parse(b)
	return p, err
}

// load yields the pieces of the live files, oldest first. Whatever is damaged is left for the peers to make up.
func (fs *files) load(yield func(*Piece, place)) error {
	names, err := fs.disk.List()
	for _, name := range names {
		var number int64
		if _, err := fmt.Sscanf(name, livePrefix+"%x", &number); err != nil || name != fmt.Sprintf("%s%016x", livePrefix, number) {
			continue
		}
		all, err := host.ReadFile(fs.disk, name)
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		f := &file{name: name, size: int64(len(all))}
		fs.last = max(fs.last, number)
		p, size, err := parse(all)
		if err == nil {
			f.origin = p.Scope.Key.Origin
		}
		fs.use(f, 1)
		for at := 0; err == nil; p, size, err = parse(all[at:]) {
			yield(p, place{f, at, size})
			at += size
		}
		fs.use(f, -1)
	}
	return err
}

// use counts a file's users.
func (fs *files) use(f *file, more int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.users == 0 {
		fs.live[f.origin] += f.size
	}
	if f.users += more; f.users == 0 {
		fs.live[f.origin] -= f.size
		fs.idle = append(fs.idle, f)
	}
}

func (fs *files) bytes(origin string) int64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.live[origin]
}

// tidy retires the files that are no longer used. One that it misses is only read again at the next start.
func (fs *files) tidy() error {
	fs.mu.Lock()
	idle := fs.idle
	fs.idle = nil
	fs.mu.Unlock()
	if len(idle) == 0 {
		return nil
	}
	if err := fs.listRetired(); err != nil {
		return err
	}
	for _, f := range idle {
		if err := fs.disk.Rename(f.name, retiredPrefix+f.name); err != nil {
			return err
		}
		fs.noteRetired(file{name: retiredPrefix + f.name, size: f.size})
	}
	for ; fs.retiredBytes > mostRetired; fs.retired = fs.retired[1:] {
		if err := fs.disk.Remove(fs.retired[0].name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		fs.retiredBytes -= fs.retired[0].size
	}
	return nil
}

// listRetired finds those of earlier runs, once. A county has tens of thousands.
func (fs *files) listRetired() error {
	if fs.listed {
		return nil
	}
	names, err := fs.disk.List()
	if fs.listed = err == nil; err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, retiredPrefix+livePrefix) {
			fs.noteRetired(file{name: name, size: fs.sizeOf(name)})
		}
	}
	return nil
}

func (fs *files) noteRetired(f file) {
	at, _ := slices.BinarySearchFunc(fs.retired, f, func(a, b file) int { return strings.Compare(a.name, b.name) })
	fs.retired, fs.retiredBytes = slices.Insert(fs.retired, at, f), fs.retiredBytes+f.size
}

func (fs *files) sizeOf(name string) int64 {
	f, err := fs.disk.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Size()
	return size
}
