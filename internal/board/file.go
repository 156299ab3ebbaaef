package board

import (
	"errors"
	"io/fs"

	"entente/internal/charter"
	"entente/internal/host"
	"entente/internal/trust"
)

// FileName is the board's file in a store's data directory: documents, end to
// end. Each is signed, so the file needs no checksums of its own.
const FileName = "documents"

// A file is written whole once in each life, and after any failure, which
// sheds torn and void documents. Otherwise it is appended to.
type file struct {
	disk host.Disk
	open host.File // nil if the file may lack something
	size int64
}

func (f *file) read() ([]charter.Document, error) {
	b, err := host.ReadFile(f.disk, FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return trust.Split(b), err
}

// save makes all of state durable, given what it has gained since the last call.
func (f *file) save(state *charter.State, added []charter.Held) (err error) {
	if f.open == nil {
		err = f.rewrite(state)
	} else if len(added) > 0 {
		err = f.append(documentsOf(added))
	}
	if err != nil {
		f.close()
	}
	return err
}

func (f *file) rewrite(state *charter.State) error {
	const draft = FileName + ".new"
	created, err := f.disk.Create(draft)
	if err != nil {
		return err
	}
	f.open, f.size = created, 0
	if err := f.append(state.Documents()); err != nil {
		return err
	}
	if err := f.disk.Rename(draft, FileName); err != nil {
		return err
	}
	return f.disk.Sync()
}

func (f *file) append(docs []charter.Document) error {
	n, err := f.open.WriteAt(trust.Join(docs), f.size)
	if err != nil {
		return err
	}
	f.size += int64(n)
	return f.open.Sync()
}

func (f *file) close() {
	if f.open != nil {
		f.open.Close()
		f.open = nil
	}
}

func documentsOf(held []charter.Held) []charter.Document {
	docs := make([]charter.Document, len(held))
	for i, h := range held {
		docs[i] = h.Document
	}
	return docs
}
