package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/entente/internal/format/archive"
)

// A link is one file of a chain of backups.
type link struct {
	path  string
	label archive.Label
}

func linkAt(path string) (link, error) {
	f, err := os.Open(path)
	if err != nil {
		return link{}, err
	}
	defer f.Close()
	a, err := archive.NewReader(f)
	if err != nil {
		return link{}, err
	}
	return link{path, a.Label}, nil
}

// chainOf returns the backups that a file adds to, from the full one, and then the file itself. It finds them in the file's
// folder, under any names. Of the copies of one it takes a whole one, or else them all, since each may have what another lacks.
// If one is missing it fails, and returns those that follow the gap. Any other file is a chain by itself.
func chainOf(path string) ([]string, error) {
	if !isRegular(path) {
		return []string{path}, nil // a pipe can be read only once
	}
	last, _ := linkAt(path) // its reader says what is wrong with it
	if last.label.After == "" {
		return []string{path}, nil
	}
	target, err := linkTarget(path)
	if err != nil {
		return []string{path}, err
	}
	chain, others := []string{path}, backupsIn(filepath.Dir(path), filepath.Dir(target))
	for last.label.After != "" {
		copies := others[last.label.After]
		if len(copies) == 0 {
			return chain, fmt.Errorf("%s adds to an earlier backup, which is not in its folder, or cannot be read", last.path)
		}
		delete(others, last.label.After)
		if len(copies) > 1 {
			if i := slices.IndexFunc(copies, func(l link) bool { return checkWhole(l.path) == nil }); i >= 0 {
				copies = copies[i : i+1]
			}
		}
		for _, last = range copies {
			chain = slices.Insert(chain, 0, last.path)
		}
	}
	return chain, nil
}

// checkWhole reads an archive to its signed end.
func checkWhole(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return archive.ReadToEnd(f)
}

// backupsIn returns the archives of some folders, by their IDs. It passes over hidden files, which may be drafts.
func backupsIn(folders ...string) map[string][]link {
	all := map[string][]link{}
	for _, folder := range slices.Compact(folders) {
		entries, _ := os.ReadDir(folder) // what cannot be listed is missing
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			if !isRegular(path) || strings.HasPrefix(entry.Name(), ".") {
				continue
			}
			if l, err := linkAt(path); err == nil {
				all[l.label.ID()] = append(all[l.label.ID()], l)
			}
		}
	}
	return all
}

// checkBase fails unless a new file can add to a backup, and be restored with it.
func checkBase(base, file string) error {
	chain, err := chainOf(base)
	if err != nil {
		return fmt.Errorf("%w; take a full backup", err)
	}
	if slices.ContainsFunc(chain, func(path string) bool { return isSameFile(path, file) }) {
		return fmt.Errorf("%s would replace a backup that it adds to; give it another name", file)
	}
	target, err := linkTarget(file)
	if err != nil {
		return err
	}
	for _, path := range chain {
		at, _ := linkTarget(path) // it has been read
		if !isSameFile(filepath.Dir(at), filepath.Dir(target)) && !isSameFile(filepath.Dir(path), filepath.Dir(file)) {
			return fmt.Errorf("%s must be in the same folder as %s, which it adds to", file, path)
		}
	}
	for _, path := range chain[:len(chain)-1] { // the client reads the last
		if err := checkWhole(path); err != nil {
			return fmt.Errorf("%s adds to %s: %w; take a full backup", base, path, err)
		}
	}
	return nil
}

func isRegular(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func isSameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}
