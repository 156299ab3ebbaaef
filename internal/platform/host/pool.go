package host

import (
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

// Pooled returns a disk on which only about so many of the files that Open has returned are really open.
// The others are opened again when they are next read. A file that is being read, or that has lost its name, stays open.
func Pooled(d Disk, most int) Disk {
	return &pool{Disk: d, most: most, named: map[string][]*pooledFile{}}
}

type pool struct {
	Disk
	most int

	mu    sync.Mutex // is never held across a call to the disk, which may hang
	named map[string][]*pooledFile
	clock []*pooledFile // those that were opened, in the order in which they are next considered for closing
	open  int
}

// A descriptor is closed by its last user, of which its pooledFile is one.
type descriptor struct {
	File
	users atomic.Int32
}

func (d *descriptor) hold() bool {
	for n := d.users.Load(); n > 0; n = d.users.Load() {
		if d.users.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (d *descriptor) release() {
	if d != nil && d.users.Add(-1) == 0 {
		_ = d.Close() // it was only read
	}
}

type pooledFile struct {
	pool    *pool
	name    string
	current atomic.Pointer[descriptor] // changed under pool.mu
	used    atomic.Bool                // since it was last considered

	pinned, closed bool // pool.mu guards them
}

// Open implements Disk.
func (p *pool) Open(name string) (File, error) {
	f := &pooledFile{pool: p, name: name}
	p.mu.Lock()
	p.named[name] = append(p.named[name], f)
	p.mu.Unlock()
	d, err := f.take()
	if err != nil {
		_ = f.Close() // which cannot fail
		return nil, err
	}
	d.release()
	return f, nil
}

// Create implements Disk.
func (p *pool) Create(name string) (File, error) {
	p.pin(name)
	return p.Disk.Create(name)
}

// Rename implements Disk.
func (p *pool) Rename(from, to string) error {
	p.pin(from)
	p.pin(to)
	return p.Disk.Rename(from, to)
}

// Remove implements Disk.
func (p *pool) Remove(name string) error {
	p.pin(name)
	return p.Disk.Remove(name)
}

// pin opens for good the files that are about to lose a name. One that cannot be opened stays closed, so that it reads no other's bytes.
func (p *pool) pin(name string) {
	p.mu.Lock()
	files := slices.Clone(p.named[name])
	for _, f := range files {
		f.pinned = true
	}
	p.mu.Unlock()
	for _, f := range files {
		d, err := f.take()
		if d.release(); err != nil {
			_ = f.Close() // which cannot fail
		}
	}
}

// take returns the file's descriptor, for the caller to release.
func (f *pooledFile) take() (*descriptor, error) {
	if !f.used.Load() {
		f.used.Store(true)
	}
	for {
		if d := f.current.Load(); d != nil && d.hold() {
			return d, nil
		}
		if d, err := f.reopen(); d != nil || err != nil {
			return d, err
		}
	}
}

// reopen returns nothing if another caller was first. What it has opened may then be another file of that name.
func (f *pooledFile) reopen() (*descriptor, error) {
	p := f.pool
	file, err := p.Disk.Open(f.name)
	var d *descriptor
	if err == nil {
		d = &descriptor{File: file}
		d.users.Store(1)
	}
	spare := []*descriptor{d}
	defer func() {
		for _, d := range spare {
			d.release()
		}
	}()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case f.closed:
		return nil, fs.ErrClosed
	case f.current.Load() != nil:
		return nil, nil
	case err != nil:
		return nil, err
	}
	d.users.Add(1)
	spare = p.makeRoom()
	f.current.Store(d)
	p.clock, p.open = append(p.clock, f), p.open+1
	return d, nil
}

// makeRoom takes the descriptors from files that have not been read of late. The caller holds p.mu.
func (p *pool) makeRoom() (spare []*descriptor) {
	if len(p.clock) > 2*p.open {
		p.clock = slices.DeleteFunc(p.clock, func(f *pooledFile) bool { return f.closed })
	}
	for spared := 0; p.open >= p.most && len(p.clock) > 0; {
		f := p.clock[0]
		switch p.clock = p.clock[1:]; {
		case f.closed || f.pinned:
		case spared <= len(p.clock) && f.used.Swap(false):
			p.clock, spared = append(p.clock, f), spared+1
		default:
			spare, p.open = append(spare, f.current.Swap(nil)), p.open-1
		}
	}
	return spare
}

func (f *pooledFile) Close() error {
	p := f.pool
	p.mu.Lock()
	d := f.current.Swap(nil)
	if f.closed = true; d != nil {
		p.open--
	}
	if p.named[f.name] = slices.DeleteFunc(p.named[f.name], func(other *pooledFile) bool { return other == f }); len(p.named[f.name]) == 0 {
		delete(p.named, f.name)
	}
	p.mu.Unlock()
	d.release()
	return nil
}

func use[T any](f *pooledFile, call func(File) (T, error)) (none T, _ error) {
	d, err := f.take()
	if err != nil {
		return none, err
	}
	defer d.release()
	return call(d.File)
}

func (f *pooledFile) ReadAt(b []byte, at int64) (int, error) {
	return use(f, func(file File) (int, error) { return file.ReadAt(b, at) })
}

func (f *pooledFile) WriteAt(b []byte, at int64) (int, error) {
	return use(f, func(file File) (int, error) { return file.WriteAt(b, at) })
}

func (f *pooledFile) Size() (int64, error) { return use(f, File.Size) }

func (f *pooledFile) Sync() error {
	_, err := use(f, func(file File) (any, error) { return nil, file.Sync() })
	return err
}

func (f *pooledFile) Uncache(from int64) error {
	_, err := use(f, func(file File) (any, error) { return nil, file.Uncache(from) })
	return err
}
