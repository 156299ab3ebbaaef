package picture

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
)

// A Print is hashes of a partition's verdicts, and of all that they follow from. Two sound pictures
// with one Basis have one Verdicts. The zero Print says nothing.
type Print struct {
	Basis    uint64 // the ranges of the logs, and the policy
	Verdicts uint64 // home-only ones and places too
}

// Print returns that of the stored verdicts, unless some are yet to be judged or may rest on a summary. It touches no disk.
func (p *Partition) Print() Print {
	p.mu.Lock()
	d, seen := p.verdictSet, p.seen.spans()
	whole := d.edition > 0 && d.Serial == p.serial && !d.Overlaid && len(p.overlays) == 0
	p.mu.Unlock()
	if !whole {
		return Print{}
	}
	hash := func(parts ...any) uint64 { return xxh3.Hash(wire.MustMarshal(parts)) }
	return Print{hash(seen, d.Fingerprint.hash), hash(d.Totals, d.News)}
}

// WrongPrefix starts the names of the files that Discard keeps. No store reads them.
const WrongPrefix = FilePrefix + "wrong-"

// Discard rebuilds a partition from the logs, and tells Spoiled why. It keeps the files, in place of any that it kept before.
func (p *Partition) Discard(why string) {
	done := p.tending.take()
	p.mu.Lock()
	p.flush()
	p.mu.Unlock()
	_ = p.checkpoint(true) // an earlier one is kept instead
	p.mend(p.generation.Load(), fmt.Errorf("%w: %s", ErrWrong, why))
	p.keepFiles()
	done()
	p.Settle()
}

// keepFiles renames those of the last checkpoint, as far as the disk allows. The caller has the turn to tend.
func (p *partition) keepFiles() {
	disk, manifest := p.picture.Disk, manifestName(p.number)
	if disk == nil {
		return
	}
	kept := func(name string) string { return WrongPrefix + strings.TrimPrefix(name, FilePrefix) }
	earlier, _ := disk.List()
	for _, name := range slices.DeleteFunc(earlier, func(name string) bool { return !strings.HasPrefix(name, kept(manifest)) }) {
		_ = disk.Remove(name)
	}
	_ = disk.Rename(manifest, kept(manifest))
	for _, r := range p.saved.runs() {
		_ = disk.Rename(r.Ref().Name, kept(r.Ref().Name))
	}
}
