package main

import (
	"fmt"
	"maps"
	"os"
	"slices"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/tool/inspect"
	"example.org/entente/internal/tool/terminal"
)

// inspect checks a store's directory or an archive. It returns nil for any other file.
func (c *verifyCmd) inspect(info os.FileInfo) (*inspect.Report, error) {
	if info.IsDir() {
		lock, err := node.LockData(c.Path)
		if err != nil {
			return nil, fmt.Errorf("%w; stop the store first", err)
		}
		defer lock.Close()
		return inspect.Store(host.Dir(c.Path))
	}
	f, err := os.Open(c.Path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	start := make([]byte, len(archive.Mark))
	if n, _ := f.ReadAt(start, 0); string(start[:n]) != archive.Mark {
		return nil, nil
	}
	ring, _, err := c.keyring()
	if err != nil {
		return nil, err
	}
	return inspectChain(c.Path, ring)
}

// inspectChain checks an archive with the backups that it adds to, and reports on them together.
func inspectChain(path string, ring trust.Keyring) (*inspect.Report, error) {
	files, gap := chainOf(path)
	var chain inspect.Chain
	all := &inspect.Report{Problems: []string{}}
	for _, file := range files {
		f, err := os.Open(file)
		if err != nil {
			return nil, err
		}
		r, err := chain.Archive(f, ring)
		if f.Close(); err != nil && len(files) > 1 {
			return nil, fmt.Errorf("%s: %w", file, err)
		} else if err != nil {
			return nil, err
		}
		for i := 0; i < len(r.Problems) && len(files) > 1; i++ {
			r.Problems[i] = file + ": " + r.Problems[i]
		}
		r.Blocks, r.Sealed, r.More, r.Problems = all.Blocks+r.Blocks, all.Sealed+r.Sealed, all.More+r.More, append(all.Problems, r.Problems...)
		r.Roots = append(r.Roots, slices.DeleteFunc(all.Roots, func(root string) bool { return slices.Contains(r.Roots, root) })...)
		all = r
	}
	if gap != nil {
		all.Problems = append(all.Problems, gap.Error())
	} else if len(files) > 1 {
		all.Notes = append(all.Notes, fmt.Sprintf("it was checked with the %d that it adds to, back to %s", len(files)-1, files[0]))
	}
	return all, nil
}

func (c *verifyCmd) printReport(r *inspect.Report) error {
	for _, root := range r.Roots {
		if c.pinned != nil && !slices.ContainsFunc(c.pinned, func(a trust.Anchor) bool { return a.String() == root }) {
			r.Problems = append(r.Problems, "it rests on a root key that was not given: "+root)
		}
	}
	var err error
	if c.JSON {
		err = terminal.JSON(os.Stdout, r)
	} else {
		err = c.tabulateReport(r)
	}
	if n := len(r.Problems) + r.More; err == nil && n > 0 {
		err = fmt.Errorf("%s is not in order; problems: %d", c.Path, n)
	}
	return err
}

func (c *verifyCmd) tabulateReport(r *inspect.Report) error {
	t := terminal.NewTable(os.Stdout)
	t.Row("this is", r.Kind)
	t.Row("network", r.Network)
	for _, root := range r.Roots {
		t.Row("root key", root)
	}
	if r.Encrypted {
		t.Row("encrypted blocks", fmt.Sprintf("%d; to check the seal of each too, give the network's folder with --keys", r.Blocks))
	} else {
		t.Row("documents", r.Documents)
		t.Row("sealed records", fmt.Sprintf("%d, in %d blocks", r.Sealed, r.Blocks))
	}
	if r.HoldingsDigest != "" {
		t.Row("records not yet sealed", r.Unsealed)
		t.Row("partitions with records", r.Partitions)
		for _, origin := range slices.Sorted(maps.Keys(r.Observations)) {
			t.Row("observations from "+origin, r.Observations[origin])
		}
		t.Row("holdings digest", r.HoldingsDigest)
	}
	t.Row()
	for _, note := range r.Notes {
		t.Row("note", note)
	}
	for _, problem := range r.Problems {
		t.Row("PROBLEM", problem)
	}
	switch {
	case len(r.Problems) > 0:
	case c.pinned == nil:
		t.Row("INTACT. To prove whose it is too, give each network's root key with --root.")
	default:
		t.Row("VERIFIED against the root keys given.")
	}
	return t.Flush()
}
