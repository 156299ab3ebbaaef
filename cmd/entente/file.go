package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"example.org/entente/internal/platform/host"
)

// writeWhole replaces a file only once write has succeeded, and never a backup or a salvage.
func writeWhole(path string, write func(io.Writer) error) error {
	return writeWholeAs(path, func(w io.Writer) error {
		// A label is enough, since an archive that is damaged further on may still have the only copy of some reports.
		if label, _ := readLabel(path); label.Salvaged {
			return fmt.Errorf("%s is a salvage, and may have the only copy of some reports; give another name", path)
		} else if label.Network != "" {
			return fmt.Errorf("%s is a backup, which another kind of file must not replace; give another name", path)
		}
		return write(w)
	}, func(_, target string) string { return target })
}

// linkTarget follows symbolic links to the file that path stands for, which need not exist yet.
func linkTarget(path string) (string, error) {
	const mostLinks = 40
	for range mostLinks {
		// Cleaning a ".." that follows a link would lead elsewhere, so nothing here joins paths before they are resolved.
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		if info, err := os.Lstat(path); err != nil || info.Mode()&os.ModeSymlink == 0 {
			return path, nil //nolint:nilerr // it is new, or writing it will say what is wrong
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", errors.New("too many symbolic links")
}

// writeWholeAs writes a draft beside the target of a path, and then lets name look at it and choose its name.
func writeWholeAs(given string, write func(io.Writer) error, name func(draft, target string) string) error {
	if info, err := os.Stat(given); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", given)
	}
	path, err := linkTarget(given)
	if err != nil {
		return fmt.Errorf("write %s: %w", given, err)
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
	target := name(draft.Name(), path)
	keepReaders(draft, target)
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), target); err != nil {
		return err
	}
	return host.Dir(filepath.Dir(path)).Sync() // the drive may be pulled as soon as the command ends
}

// keepReaders gives a draft the owner, group and mode of the file that it will replace, as far as this user and this
// file system allow. It never opens the draft to a group that the file did not have.
func keepReaders(draft *os.File, target string) {
	old, err := os.Stat(target)
	if err != nil {
		return
	}
	mode, ids := old.Mode().Perm(), old.Sys().(*syscall.Stat_t)
	if draft.Chown(-1, int(ids.Gid)) != nil {
		mode &^= 0o070
	}
	_ = draft.Chmod(mode)             // a drive may have no modes
	_ = draft.Chown(int(ids.Uid), -1) // only root may
}
