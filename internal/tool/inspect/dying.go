package inspect

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/platform/host"
)

// A dyingDisk gives what can still be read of a disk. The rest seems zeroed or missing, which a ledger takes as damage.
type dyingDisk struct {
	host.Disk

	mu     sync.Mutex
	failed map[string]error // by file
}

func (d *dyingDisk) note(name string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failed[name] = fmt.Errorf("%s: %w", name, err)
}

func (d *dyingDisk) failures() (all []error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.failed)) {
		all = append(all, d.failed[name])
	}
	return all
}

func (d *dyingDisk) Open(name string) (host.File, error) {
	f, err := d.Disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	var size int64
	if err == nil {
		size, err = f.Size()
	}
	if err != nil {
		d.note(name, err)
		return dyingFile{bytes: io.NewSectionReader(nil, 0, 0), File: f}, nil
	}
	return dyingFile{f, io.NewSectionReader(host.PastBadSectors(f, func(err error) { d.note(name, err) }), 0, size)}, nil
}

// A dyingFile is only read. One that could not be opened is empty, and has no File.
type dyingFile struct {
	host.File
	bytes *io.SectionReader
}

func (f dyingFile) ReadAt(p []byte, at int64) (int, error) { return f.bytes.ReadAt(p, at) }
func (f dyingFile) Size() (int64, error)                   { return f.bytes.Size(), nil }
func (dyingFile) Sync() error                              { return nil }
func (dyingFile) Uncache(int64) error                      { return nil }

func (f dyingFile) Close() error {
	if f.File == nil {
		return nil
	}
	return f.File.Close()
}
