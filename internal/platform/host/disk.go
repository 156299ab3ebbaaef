package host

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A Disk is one flat directory. A file's bytes are durable after its Sync; a
// creation, renaming or removal is durable after the Disk's Sync. All methods
// may be called concurrently.
type Disk interface {
	// Create makes an empty file, in place of any with that name.
	Create(name string) (File, error)
	// Open opens a file for reading. A missing one gives fs.ErrNotExist.
	Open(name string) (File, error)
	// List returns the names of the files, sorted.
	List() ([]string, error)
	Rename(from, to string) error
	Remove(name string) error
	Sync() error
	// Space returns the bytes that may still be written, and those in all. Both are zero if they are not known.
	Space() (free, size int64)
}

// A File stays readable while it is open, even once removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
	// Uncache has later reads of the synced bytes from an offset on come from the disk itself.
	// After a failed sync, Linux goes on showing bytes that it never wrote, and never will.
	Uncache(from int64) error
}

// ReadFile returns a file's bytes.
func ReadFile(d Disk, name string) ([]byte, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return ReadAll(f)
}

// ReadAll returns an open file's bytes.
func ReadAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), b)
	return b, err
}

// WriteFile replaces a file durably. A crash leaves the old bytes or the new.
func WriteFile(d Disk, name string, b []byte) error {
	f, err := d.Create(name + ".new")
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(b, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := d.Rename(name+".new", name); err != nil {
		return err
	}
	return d.Sync()
}

// A Dir is a directory of the machine's own file system, as a Disk.
type Dir string

// Make creates the directory and any missing parents, for their owner alone. Syncing
// a file does not save the name of a new directory above it, so each parent is synced.
func (d Dir) Make() error {
	if _, err := os.Stat(string(d)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := Dir(filepath.Dir(filepath.Clean(string(d))))
	if err := parent.Make(); err != nil {
		return err
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return parent.Sync()
}

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// Create implements Disk.
func (d Dir) Create(name string) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements Disk.
func (d Dir) Open(name string) (File, error) { return d.open(name, os.O_RDONLY) }

func (d Dir) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// List implements Disk.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if e.Type() == fs.ModeSymlink {
			if info, err := os.Stat(d.path(e.Name())); err == nil {
				e = fs.FileInfoToDirEntry(info)
			}
		}
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Rename implements Disk.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements Disk.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// Sync implements Disk.
func (d Dir) Sync() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
