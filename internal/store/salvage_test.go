package store_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/tool/inspect"
)

// A scratched disk cannot read the first sector of one file.
type scratched struct {
	host.Disk
	name string
}

type scratchedFile struct{ host.File }

func (d scratched) Open(name string) (host.File, error) {
	f, err := d.Disk.Open(name)
	if err == nil && name == d.name {
		f = scratchedFile{f}
	}
	return f, err
}

func (f scratchedFile) ReadAt(p []byte, at int64) (int, error) {
	if at < 512 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestSalvageGoesOnPastASectorThatCannotBeRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		for range 2 {
			n.populate(100)
			n.halt()
			n.start()
		}
		n.populate(100)
		n.halt()
		disk := n.stores[0].disk
		for name := range disk.Copy() {
			var file bytes.Buffer
			records, unread, err := inspect.Salvage(&file, scratched{disk.Mount(), name}, n.identity(), n.operator.State.Documents())
			if report, err := inspect.Archive(&file, n.identity().Keyring()); err != nil || len(report.Problems) > 0 {
				w.Errorf("with a bad sector in %s, the file does not verify: %+v, %v", name, report, err)
			}
			holdsRecords := strings.HasSuffix(name, ".wal") || strings.HasSuffix(name, ".pack")
			if err != nil || records < 100 || records < 300 && (!holdsRecords || len(unread) == 0) {
				w.Errorf("with a bad sector in %s, %d records are written, and %v, %v", name, records, unread, err)
			}
		}
	})
}
