package nodefolder

import (
	"bytes"
	"os"
	"path/filepath"

	"example.org/entente/internal/platform/host"
)

// A File is one file of a folder.
type File struct {
	Name  string
	Bytes []byte
}

// WriteFiles replaces, in order, those files that differ. Only their owner can read them.
func WriteFiles(dir string, files ...File) error {
	if err := host.Dir(dir).Make(); err != nil {
		return err
	}
	for _, f := range files {
		if old, err := host.ReadFile(host.Dir(dir), f.Name); err == nil && bytes.Equal(old, f.Bytes) {
			continue
		}
		if err := host.WriteFile(host.Dir(dir), f.Name, f.Bytes); err != nil {
			return err
		}
	}
	return nil
}

// ReadFiles returns the named files of a folder, which must all be there.
func ReadFiles(dir string, names ...string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range names {
		var err error
		if files[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}
