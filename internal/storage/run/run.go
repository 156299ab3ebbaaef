// Package run stores sorted, immutable tables of facts in checksummed pages. A run
// is derived from the logs, so it is never synced: one that a crash has spoiled fails
// its checksums, and is made again. internal/storage/run/FORMAT.md gives the bytes.
package run

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/platform/host"
)

// ErrDamaged means that a run cannot be read as it was written. Drop it, and build another.
var ErrDamaged = errors.New("damaged run")

// A Dir holds runs, and a bounded cache of their parts. It is safe for concurrent use.
type Dir struct {
	disk           host.Disk
	pages          cache
	heads, rolls   cache // apart, since each costs hundreds of times as much as a page to make again
	serial         atomic.Uint64
	unsaved, saved atomic.Int64
}

// NewDir returns a Dir. With a nil disk, its runs cannot be saved. Its heads may take so many bytes,
// and its pages half as many. Its tables of tellers may take twice as many, which they do only where devices often restart.
func NewDir(disk host.Disk, cacheBytes int) *Dir {
	n := int64(cacheBytes)
	return &Dir{disk: disk, pages: cache{limit: n / 2}, heads: cache{limit: n}, rolls: cache{limit: 2 * n}}
}

// Unsaved returns the bytes of the runs that are held in memory.
func (d *Dir) Unsaved() int64 { return d.unsaved.Load() }

// Saved returns the bytes of the runs that have files.
func (d *Dir) Saved() int64 { return d.saved.Load() }

// A Ref finds a saved run again, and tells it from any other.
type Ref struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Size int
	Head extent
}

// An extent is some bytes of a run, and their checksum.
type extent struct {
	_        struct{} `cbor:",toarray"`
	At, Size int
	Sum      uint64
}

// A Run is in memory until it is saved. It begins with one holder, and its file is
// removed when the last has released it. It is safe for concurrent use.
type Run struct {
	dir     *Dir
	serial  uint64 // in the cache
	size    int
	head    extent
	holders atomic.Int32

	bytes atomic.Pointer[[]byte] // nil once it has a name
	name  atomic.Pointer[string]
	file  atomic.Pointer[host.File] // opened on first use
}

func (d *Dir) newRun(size int, head extent) *Run {
	r := &Run{dir: d, serial: d.serial.Add(1), size: size, head: head}
	r.holders.Store(1)
	return r
}

// Load returns the run that a Writer made. It keeps b, which must never change. If this
// process made it, what Builder.Tellers returned spares finding them by name.
func (d *Dir) Load(b []byte, tellers ...uint32) (*Run, error) {
	head, err := readTrailer(b)
	if err != nil {
		return nil, err
	}
	r := d.newRun(len(b), head)
	if r.bytes.Store(&b); len(tellers) > 1 {
		all := roll{generation: tellers[0], indexes: tellers[1:]}
		d.rolls.put(&part{partKey{r.serial, tellersPart}, all, partBytes + all.size()})
	}
	d.unsaved.Add(int64(len(b)))
	return r, nil
}

// Find returns a saved run. It reads nothing.
func (d *Dir) Find(ref Ref) *Run {
	r := d.newRun(ref.Size, ref.Head)
	r.name.Store(&ref.Name)
	d.saved.Add(int64(ref.Size))
	return r
}

// Size returns the run's length in bytes.
func (r *Run) Size() int { return r.size }

// Sum returns a checksum of all the run's bytes.
func (r *Run) Sum() uint64 { return r.head.Sum }

// Saved reports whether the run has a file.
func (r *Run) Saved() bool { return r.name.Load() != nil }

// Ref returns what Find needs, of a run that is saved.
func (r *Run) Ref() Ref { return Ref{Name: *r.name.Load(), Size: r.size, Head: r.head} }

// Save moves the run from memory to a new file. If that fails, it stays in memory.
// One caller at a time may save a run.
func (r *Run) Save(name string) error {
	b := r.bytes.Load()
	if b == nil {
		return nil
	}
	if err := WriteFile(r.dir.disk, name, *b); err != nil {
		return fmt.Errorf("save %s: %w", name, err)
	}
	r.name.Store(&name)
	r.dir.saved.Add(int64(r.size))
	r.forget()
	return nil
}

// WriteFile writes a file with no sync, and leaves none if it fails.
func WriteFile(disk host.Disk, name string, b []byte) error {
	f, err := disk.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(b, 0)
	if err = errors.Join(err, f.Close()); err != nil {
		_ = disk.Remove(name) // one that stays is named by nothing, and goes at the next start
	}
	return err
}

func (r *Run) forget() {
	if r.bytes.Swap(nil) != nil {
		r.dir.unsaved.Add(-int64(r.size))
	}
}

// Hold adds a holder. The caller must know that the run has one.
func (r *Run) Hold() { r.holders.Add(1) }

// Release takes a holder away.
func (r *Run) Release() {
	if r.holders.Add(-1) > 0 {
		return
	}
	r.forget()
	r.Close()
	r.dir.heads.drop(partKey{r.serial, headPart}) // its pages age out
	r.dir.rolls.drop(partKey{r.serial, tellersPart})
	if name := r.name.Load(); name != nil {
		r.dir.saved.Add(-int64(r.size))
		_ = r.dir.disk.Remove(*name) // as in WriteFile
	}
}

// Close closes the run's file, and leaves it on the disk.
func (r *Run) Close() {
	if f := r.file.Swap(nil); f != nil {
		_ = (*f).Close() // it was only read
	}
}

// Bytes returns the whole run, for Load elsewhere. Its reader checks each page.
func (r *Run) Bytes() ([]byte, error) { return r.readAt(0, r.size, nil) }

// read returns an extent, and slack.
func (r *Run) read(e extent) ([]byte, error) {
	b, err := r.readAt(e.At, e.Size+slack, nil)
	if err != nil {
		return nil, err
	}
	return b, r.check(e, b)
}

// check takes bytes that begin with an extent.
func (r *Run) check(e extent, b []byte) error {
	if e.Size < 0 || xxh3.Hash(b[:e.Size]) != e.Sum {
		return r.damaged(errors.New("wrong checksum"))
	}
	return nil
}

// readAt reads from a file into a buffer, if it is given one, which it may replace with a larger.
func (r *Run) readAt(at, size int, buffer *[]byte) ([]byte, error) {
	if at < 0 || size < 0 || size > r.size-at {
		return nil, r.damaged(io.ErrUnexpectedEOF)
	}
	if b := r.bytes.Load(); b != nil {
		return (*b)[at:][:size:size], nil
	}
	f, err := r.open()
	if err != nil {
		return nil, r.damaged(err)
	}
	if buffer == nil {
		buffer = new(make([]byte, size))
	} else if len(*buffer) < size {
		*buffer = make([]byte, max(size+size/4, min(4*len(*buffer), mostAhead)))
	}
	b := (*buffer)[:size]
	if n, err := f.ReadAt(b, int64(at)); n < size {
		return nil, r.damaged(err)
	}
	return b, nil
}

func (r *Run) open() (host.File, error) {
	if f := r.file.Load(); f != nil {
		return *f, nil
	}
	f, err := r.dir.disk.Open(*r.name.Load())
	if err == nil && !r.file.CompareAndSwap(nil, &f) {
		_ = f.Close() // another reader was first
		return r.open()
	}
	return f, err
}

func (r *Run) damaged(cause error) error {
	if name := r.name.Load(); name != nil {
		return fmt.Errorf("%w %s: %w", ErrDamaged, *name, cause)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}
