package picture

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
)

// A Print is hashes of a partition's verdicts, and of all that they follow from. Two sound pictures
// with one Basis have one Verdicts, and with one GroupBasis too they have one Groups. A zero basis says nothing.
type Print struct {
	Basis    uint64 // the ranges of the logs, the policy, and which things are grouped
	Verdicts uint64 // of the things that are judged alone, home-only ones and places too

	GroupBasis uint64 `cbor:",omitempty"` // the labels that the grouped things were last judged on, in any partition
	Groups     uint64 `cbor:",omitempty"` // their verdicts

	// Labels is the sum of those of all claims, if some things are grouped. A wrong claim changes it. So do
	// imported blocks that overlap, whose common records it counts twice, so a difference only calls for AuditAll.
	Labels uint64 `cbor:",omitempty"`
}

// Differs reports whether a print with the same Basis shows that one of the two pictures is wrong.
func (a Print) Differs(b Print) bool {
	return a.Verdicts != b.Verdicts || a.GroupBasis != 0 && a.GroupBasis == b.GroupBasis && a.Groups != b.Groups
}

// Print returns that of the stored verdicts, unless some are yet to be judged or may rest on a summary. It reads no page.
func (p *Partition) Print() (hashes Print) {
	p.mu.Lock()
	d, seen, layers := p.verdictSet, p.seen.spans(), hold(p.layers)
	whole := d.edition > 0 && d.Serial == p.serial && !d.Overlaid && len(p.overlays) == 0 && d.Groups.Unjudged == 0
	labels := p.recentLabel()
	p.mu.Unlock()
	defer release(layers)
	g, labelled := &d.Groups, d.Groups.Some && !slices.ContainsFunc(layers, isUnchecked)
	if labelled {
		sum, err := sumOfLabels(layers)
		labels, whole = labels+sum, whole && err == nil
	}
	if !whole {
		return Print{}
	} else if labelled {
		hashes.Labels = labels
	}
	hash := func(parts ...any) uint64 { return xxh3.Hash(wire.MustMarshal(parts)) }
	if g.Some && g.followsBasis(d.Fingerprint) {
		hashes.GroupBasis, hashes.Groups = hash(g.Basis), hash(g.Totals, g.News)
	}
	hashes.Basis, hashes.Verdicts = hash(seen, d.Fingerprint.hash, g.Things, labelled), hash(d.Totals.minus(g.Totals), d.News-g.News)
	return hashes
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
