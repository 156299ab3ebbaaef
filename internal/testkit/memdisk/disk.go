// Package memdisk is a disk in memory, for tests. It keeps exactly the promises
// of host.Disk and no more: at a power cut it forgets any of what was not synced.
// It can also fill up, and be damaged.
package memdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/entente/internal/platform/host"
)

// ErrGone is what a process that has ended gets from its disk.
var ErrGone = errors.New("the process has ended")

// A Disk outlives the processes that use it.
type Disk struct {
	resumed, syncing host.Signal

	mu         sync.Mutex
	syncTime   time.Duration
	random     *rand.Rand
	life       int // of the process that may use it
	paused     bool
	unreadable bool   // reads wait
	failing    bool   // syncs of files
	room       int64  // bytes by which files may still grow; negative for no limit
	size       int64  // see SetSize
	spared     string // see Spare
	badReads   func(name string, from, to int64) bool
	names      map[string]*inode
	durable    map[string]*inode
	unsynced   []func(map[string]*inode) // changes of names, in order
	settled    int                       // how many such changes have been synced
}

type inode struct {
	bytes, durable []byte
	unsynced       []write
	settled        int // how many writes have been synced
}

// A write is bytes at an offset, or with nil bytes a truncation to nothing.
type write struct {
	at    int64
	bytes []byte
}

func (w write) onto(b []byte) []byte {
	if w.bytes == nil {
		return nil
	}
	if grow := int(w.at) + len(w.bytes) - len(b); grow > 0 {
		b = append(b, make([]byte, grow)...)
	}
	copy(b[w.at:], w.bytes)
	return b
}

// New returns an empty disk on which a sync takes from a half to all of syncTime.
func New(seed uint64, syncTime time.Duration) *Disk {
	return &Disk{
		syncTime: syncTime, random: rand.New(rand.NewPCG(seed, 0)), room: -1,
		names: map[string]*inode{}, durable: map[string]*inode{},
	}
}

// Mount returns the disk as a new process sees it. The process before loses its hold.
func (d *Disk) Mount() host.Disk {
	d.Unmount()
	d.mu.Lock()
	defer d.mu.Unlock()
	return mount{d, d.life}
}

type mount struct {
	d    *Disk
	life int
}

// Space is host.Dir's, as if the room that was set were the last of a large disk.
func (m mount) Space() (free, size int64) {
	m.d.mu.Lock()
	defer m.d.mu.Unlock()
	if m.d.room < 0 {
		return m.d.size, m.d.size
	}
	return m.d.room, 1 << 40
}

// SetSize sets the size that a disk says it has, while its room has no limit.
func (d *Disk) SetSize(bytes int64) { d.change(func() { d.size = bytes }) }

// do runs one operation under the lock.
func (m mount) do(op func() error) error {
	m.d.mu.Lock()
	defer m.d.mu.Unlock()
	if m.life != m.d.life {
		return ErrGone
	}
	return op()
}

// sync takes its time, and then makes durable what was written before it began.
// Its begin notes how much that is, and returns the function that finishes.
func (m mount) sync(begin func() (finish func())) error {
	var finish func()
	var takes time.Duration
	if err := m.do(func() error {
		finish, takes = begin(), m.d.syncTime/2+time.Duration(m.d.random.Int64N(int64(m.d.syncTime/2)+1))
		return nil
	}); err != nil {
		return err
	}
	m.d.syncing.Raise()
	time.Sleep(takes)
	for {
		resumed, paused := m.d.resumed.Wait(), false
		err := m.do(func() error {
			if paused = m.d.paused; !paused {
				finish()
			}
			return nil
		})
		if !paused {
			return err
		}
		<-resumed
	}
}

// settle applies the changes of *unsynced that were there when sync began. Another sync may have done some.
func settle[T any](unsynced *[]T, settled *int, apply func(T)) func() {
	upTo := *settled + len(*unsynced)
	return func() {
		for ; *settled < upTo; *settled++ {
			apply((*unsynced)[0])
			*unsynced = (*unsynced)[1:]
		}
	}
}

func (d *Disk) changeNames(change func(map[string]*inode)) {
	change(d.names)
	d.unsynced = append(d.unsynced, change)
}

func (m mount) Create(name string) (f host.File, err error) {
	err = m.do(func() error {
		n := m.d.names[name]
		if n != nil {
			n.bytes, n.unsynced = nil, append(n.unsynced, write{})
		} else if m.d.room == 0 {
			return &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
		} else {
			n = &inode{}
			m.d.changeNames(func(names map[string]*inode) { names[name] = n })
		}
		f = &file{mount: m, inode: n, name: name, writable: true}
		return nil
	})
	return f, err
}

// with runs an operation on a file that must exist.
func (m mount) with(name string, op func(*inode)) error {
	return m.do(func() error {
		n := m.d.names[name]
		if n == nil {
			return &fs.PathError{Op: "find", Path: name, Err: fs.ErrNotExist}
		}
		op(n)
		return nil
	})
}

func (m mount) Open(name string) (f host.File, err error) {
	err = m.with(name, func(n *inode) { f = &file{mount: m, inode: n, name: name} })
	return f, err
}

func (m mount) List() (names []string, err error) {
	err = m.do(func() error {
		names = slices.Sorted(maps.Keys(m.d.names))
		return nil
	})
	return names, err
}

func (m mount) Rename(from, to string) error {
	return m.with(from, func(n *inode) {
		m.d.changeNames(func(names map[string]*inode) {
			delete(names, from)
			names[to] = n
		})
	})
}

func (m mount) Remove(name string) error {
	return m.with(name, func(*inode) {
		m.d.changeNames(func(names map[string]*inode) { delete(names, name) })
	})
}

func (m mount) Sync() error {
	return m.sync(func() func() {
		return settle(&m.d.unsynced, &m.d.settled, func(change func(map[string]*inode)) { change(m.d.durable) })
	})
}

type file struct {
	mount
	*inode
	name             string
	writable, closed bool
}

func (f *file) do(op func() error) error {
	return f.mount.do(func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return op()
	})
}

func (f *file) ReadAt(b []byte, at int64) (n int, err error) {
	for {
		var resumed <-chan struct{}
		err = f.do(func() error {
			if f.d.unreadable {
				resumed = f.d.resumed.Wait()
			} else if f.d.badReads != nil && f.d.badReads(f.name, at, at+int64(len(b))) {
				return syscall.EIO
			} else if n = copy(b, f.bytes[min(at, int64(len(f.bytes))):]); n < len(b) {
				return io.EOF
			}
			return nil
		})
		if resumed == nil {
			return n, err
		}
		<-resumed
	}
}

func (f *file) WriteAt(b []byte, at int64) (n int, err error) {
	err = f.do(func() (err error) {
		if !f.writable {
			return syscall.EBADF
		}
		n = len(b)
		if grow := at + int64(n) - int64(len(f.bytes)); f.d.room >= 0 && grow > 0 {
			if grow > f.d.room {
				n, err = max(0, n-int(grow-f.d.room)), syscall.ENOSPC
			}
			f.d.room = max(0, f.d.room-grow)
		}
		if n > 0 {
			w := write{at, slices.Clone(b[:n])}
			f.bytes, f.unsynced = w.onto(f.bytes), append(f.unsynced, w)
		}
		return err
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do(func() error {
		size = int64(len(f.bytes))
		return nil
	})
	return size, err
}

func (f *file) Sync() error {
	if _, err := f.Size(); err != nil {
		return err
	}
	failed := false
	err := f.sync(func() func() {
		return settle(&f.unsynced, &f.settled, func(w write) {
			if failed = f.d.failing; !failed {
				f.durable = w.onto(f.durable)
			}
		})
	})
	if err == nil && failed {
		return syscall.EIO
	}
	return err
}

func (f *file) Uncache(int64) error {
	return f.do(func() error {
		f.bytes = slices.Clone(f.durable)
		for _, w := range f.unsynced {
			f.bytes = w.onto(f.bytes)
		}
		return nil
	})
}

func (f *file) Close() error {
	return f.do(func() error {
		f.closed = true
		return nil
	})
}
