package machine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

func install(dir Dir, t Task) error {
	folder, data := dir.Folder(t.Network, t.Name), dir.Data(t.Name)
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.MkdirAll(data, 0o700)); err != nil {
		return err
	}
	if t.Store && sizeOf(data) > 0 {
		return fmt.Errorf("%s holds an earlier store's data; choose a new directory", data)
	}
	for name, content := range t.Files {
		if !plainName.MatchString(name) {
			return fmt.Errorf("%q is not a plain file name", name)
		}
		if err := os.WriteFile(filepath.Join(folder, name), content, 0o600); err != nil {
			return err
		}
	}
	if t.Store {
		return store.Provision(host.Dir(data))
	}
	return nil
}

func alterDisk(dir Dir, t Task) error {
	data, snapshot := dir.Data(t.Name), dir.snapshot(t.Name)
	switch t.Verb {
	case Wipe:
		return os.RemoveAll(data)
	case Snapshot:
		return replaceDir(snapshot, data)
	case Rollback:
		return replaceDir(data, snapshot)
	case Damage:
		names, err := host.Dir(data).List()
		// The picture's many files would crowd out the rest.
		isRun := func(name string) bool { return strings.HasPrefix(name, picture.FilePrefix) }
		runs := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isRun(name) })
		return errors.Join(err, damage(data, slices.DeleteFunc(names, isRun), t.Number), damage(data, runs, t.Number))
	case DamageDocuments:
		return damage(data, []string{gossip.FileName}, t.Number)
	}
	return errors.New("no such verb for a node")
}

func replaceDir(dst, src string) error {
	if _, err := os.Stat(src); err != nil {
		return err
	}
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	if err := os.CopyFS(dst, os.DirFS(src)); err != nil {
		return err
	}
	// Otherwise the kernel writes the copy out in the middle of what is timed next.
	names, err := host.Dir(dst).List()
	for _, name := range names {
		f, failed := host.Dir(dst).Open(name)
		if failed == nil {
			failed = errors.Join(f.Sync(), f.Close())
		}
		err = errors.Join(err, failed)
	}
	return err
}

// damage harms up to three of some files, each in one of three ways.
func damage(data string, names []string, seed int64) error {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names[:min(3, len(names))] {
		path := filepath.Join(data, name)
		b, err := os.ReadFile(path)
		switch way := r.IntN(4); {
		case err != nil || len(b) == 0:
		case way == 0:
			err = os.Remove(path)
		case way == 1:
			err = os.Truncate(path, r.Int64N(int64(len(b))))
		default:
			b[r.IntN(len(b))] ^= 1 << r.IntN(8)
			err = os.WriteFile(path, b, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sizeOf adds up the files that are in a directory while it is being read.
func sizeOf(dir string) (size int64) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}
