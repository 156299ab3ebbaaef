package host

import (
	"container/list"
	"sync"
	"time"
)

// A disk has hung once one call has taken this long. A sync may have much to write.
const (
	readHungAfter  = 4 * time.Second
	writeHungAfter = 10 * time.Second
)

// A WatchedDisk is a Disk that can tell when it has hung.
type WatchedDisk struct {
	disk          Disk
	reads, writes calls
}

// Watch returns a disk that times the calls to another.
func Watch(d Disk) *WatchedDisk { return &WatchedDisk{disk: d} }

// Hung reports whether a call that is under way has taken longer than any should.
func (d *WatchedDisk) Hung() bool {
	return d.reads.oldest() > readHungAfter || d.writes.oldest() > writeHungAfter
}

// calls has the starts of those that are under way, in order.
type calls struct {
	mu     sync.Mutex
	starts list.List
}

func (c *calls) begin() *list.Element {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.starts.PushBack(time.Now())
}

func (c *calls) end(e *list.Element) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.starts.Remove(e)
}

func (c *calls) oldest() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.starts.Len() == 0 {
		return 0
	}
	return time.Since(c.starts.Front().Value.(time.Time))
}

func (d *WatchedDisk) open(how func(string) (File, error), name string) (File, error) {
	defer d.writes.end(d.writes.begin())
	f, err := how(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{f, d}, nil
}

// Create implements Disk.
func (d *WatchedDisk) Create(name string) (File, error) { return d.open(d.disk.Create, name) }

// Open implements Disk.
func (d *WatchedDisk) Open(name string) (File, error) { return d.open(d.disk.Open, name) }

// List implements Disk.
func (d *WatchedDisk) List() ([]string, error) {
	defer d.writes.end(d.writes.begin())
	return d.disk.List()
}

// Rename implements Disk.
func (d *WatchedDisk) Rename(from, to string) error {
	defer d.writes.end(d.writes.begin())
	return d.disk.Rename(from, to)
}

// Remove implements Disk.
func (d *WatchedDisk) Remove(name string) error {
	defer d.writes.end(d.writes.begin())
	return d.disk.Remove(name)
}

// Sync implements Disk.
func (d *WatchedDisk) Sync() error {
	defer d.writes.end(d.writes.begin())
	return d.disk.Sync()
}

type watchedFile struct {
	File
	d *WatchedDisk
}

func (f watchedFile) ReadAt(b []byte, at int64) (int, error) {
	defer f.d.reads.end(f.d.reads.begin())
	return f.File.ReadAt(b, at)
}

func (f watchedFile) WriteAt(b []byte, at int64) (int, error) {
	defer f.d.writes.end(f.d.writes.begin())
	return f.File.WriteAt(b, at)
}

func (f watchedFile) Sync() error {
	defer f.d.writes.end(f.d.writes.begin())
	return f.File.Sync()
}

// Space implements Disk. It is not timed.
func (d *WatchedDisk) Space() (free, size int64) { return d.disk.Space() }
