package gossip

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

const (
	// FileName is the board's file in a store's data directory: documents, end to end.
	FileName = "documents"
	// ExtentFile says how much of that file was acknowledged. Signatures show a
	// changed document, but not one that is gone. It is an extents in CBOR.
	ExtentFile = FileName + ".extent"

	extentFormat = 1
)

type extents struct {
	Format int
	// Any lists what the file may begin with: one extent, or two while it is being replaced.
	Any []extent
	// Damaged stays set, across restarts, from when damage is found until it is mended.
	Damaged bool
	// Unchecked names the rotations in the file that count only for this store; see unchecked.go.
	Unchecked []trust.DocumentID `cbor:",omitempty"`
}

// An extent is the length and SHA-256 of a file's beginning.
type extent struct {
	Size int64
	Sum  []byte
}

func (e extent) begins(file []byte) bool {
	if e.Size < 0 || e.Size > int64(len(file)) {
		return false
	}
	sum := sha256.Sum256(file[:e.Size])
	return slices.Equal(sum[:], e.Sum)
}

// A file is written whole once in each life, after any failure, and when it is
// mostly void, which sheds torn and void documents. Otherwise it is appended to.
type file struct {
	disk host.Disk
	open host.File // nil if the file may lack something
	size int64
	hash hash.Hash
	// shedAt is the size past which it is next written whole.
	shedAt  int64
	extents extents
	// unchecked is what the next note is to say.
	unchecked []trust.DocumentID
}

// read returns the documents, and describes the damage if any that was saved may be gone.
// A failed read is no damage: the file would be written over, and may be the last to have a document.
func (f *file) read() (docs []metadata.Document, damage string, _ error) {
	text, err := host.ReadFile(f.disk, FileName)
	saved, extentErr := host.ReadFile(f.disk, ExtentFile)
	for _, err := range []error{err, extentErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, "", fmt.Errorf("the file %s or %s cannot be read: %w", FileName, ExtentFile, err)
		}
	}
	docs = trust.Split(text)
	switch {
	case errors.Is(extentErr, fs.ErrNotExist):
		// The store is new, or was last run by a release that kept no extents.
		if slices.ContainsFunc(docs, func(doc metadata.Document) bool { _, err := doc.Open(); return err != nil }) {
			damage = "is damaged"
		} else if f.extents.Any = []extent{{0, sha256.New().Sum(nil)}}; len(docs) == 0 && f.hasRun() {
			damage = "is missing"
		}
	case wire.Unmarshal(saved, &f.extents) != nil || f.extents.Format != extentFormat:
		damage = "cannot be checked, as " + ExtentFile + " is damaged"
	case !slices.ContainsFunc(f.extents.Any, func(e extent) bool { return e.begins(text) }):
		damage = "is damaged, cut short or missing, or " + ExtentFile + " is damaged"
	case f.extents.Damaged:
		damage = "was damaged, and has yet to be refilled"
	}
	if f.extents.Damaged = damage != ""; damage != "" {
		damage = "the file " + FileName + " " + damage
	}
	return docs, damage, nil
}

// DamageOn says what Board.Damage would, of a store that is not running.
func DamageOn(disk host.Disk) string {
	_, damage, err := (&file{disk: disk}).read()
	if err != nil {
		return err.Error()
	}
	return damage
}

// Shield keeps release 0.1.0 from rewriting the documents in a data directory. Started by mistake, it drops those that it cannot
// read, and only then refuses the directory. It writes a draft first, so that name leads to a folder: a hidden one, or "rm *" would fail.
func Shield(dir string) error {
	const folder = ".shield"
	draft := filepath.Join(dir, FileName+".new")
	if info, err := os.Stat(draft); err == nil && info.IsDir() {
		return nil
	}
	_ = os.Remove(draft) // one that it left
	return errors.Join(os.MkdirAll(filepath.Join(dir, folder), 0o700), os.Symlink(folder, draft))
}

// hasRun reports whether the directory shows that a store has kept time in it.
func (f *file) hasRun() bool {
	names, _ := f.disk.List() // a directory that cannot be listed fails when the ledger is opened
	return slices.Contains(names, timekeeper.FileName)
}

// save makes all of state durable, given what it has gained since the last call.
func (f *file) save(state *metadata.State, added []metadata.Held) (err error) {
	switch {
	case f.open == nil || f.size > f.shedAt:
		err = f.rewrite(state)
	case len(added) > 0 || len(f.unchecked) != len(f.extents.Unchecked):
		if err = f.append(documentsOf(added)); err == nil {
			err = f.note(f.extent())
		}
	}
	if err != nil {
		f.close()
	}
	return err
}

func (f *file) rewrite(state *metadata.State) error {
	const draft, slack = FileName + ".draft", 4 << 20
	f.close()
	created, err := f.disk.Create(draft)
	if err != nil {
		return err
	}
	f.open, f.size, f.hash = created, 0, sha256.New()
	if err := f.append(state.Documents()); err != nil {
		return err
	}
	f.shedAt = 2*f.size + slack
	if err := f.note(append(slices.Clip(f.extents.Any), f.extent())...); err != nil {
		return err
	}
	if err := f.disk.Rename(draft, FileName); err != nil {
		return err
	}
	if err := f.disk.Sync(); err != nil {
		return err
	}
	return f.note(f.extent())
}

func (f *file) append(docs []metadata.Document) error {
	text := trust.Join(docs)
	if _, err := f.open.WriteAt(text, f.size); err != nil {
		return err
	}
	f.size += int64(len(text))
	f.hash.Write(text)
	return f.open.Sync()
}

func (f *file) extent() extent { return extent{f.size, f.hash.Sum(nil)} }

// note saves what the file may begin with.
func (f *file) note(possible ...extent) error {
	next := extents{extentFormat, possible, f.extents.Damaged, f.unchecked}
	if err := host.WriteFile(f.disk, ExtentFile, wire.MustMarshal(next)); err != nil {
		return err
	}
	f.extents = next
	return nil
}

func (f *file) mended() error {
	if f.open == nil {
		return errors.New("the documents are not on disk")
	}
	f.extents.Damaged = false
	return f.note(f.extents.Any...)
}

func (f *file) close() {
	if f.open != nil {
		f.open.Close()
		f.open = nil
	}
}

func documentsOf(held []metadata.Held) []metadata.Document {
	docs := make([]metadata.Document, len(held))
	for i, h := range held {
		docs[i] = h.Document
	}
	return docs
}
