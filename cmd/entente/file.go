package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"entente/internal/host"
)

// writeWhole replaces a file only once write has succeeded.
func writeWhole(path string, write func(io.Writer) error) error {
	return writeWholeAs(path, write, func(string) string { return path })
}

// writeWholeAs writes a draft beside path, and then lets name look at it and choose its name.
func writeWholeAs(path string, write func(io.Writer) error, name func(draft string) string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = os.Remove(draft.Name()) }() // gone once renamed
	defer draft.Close()
	if err := write(draft); err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), name(draft.Name())); err != nil {
		return err
	}
	return host.Dir(filepath.Dir(path)).Sync() // the drive may be pulled as soon as the command ends
}
