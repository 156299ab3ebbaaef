package replica

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Durable is the part of a Set that a restart must not forget. Its zero value is that of a provisioned disk.
type Durable struct {
	// Recovering is set by Suspect and BeginDrop, and cleared only by Recover and Release.
	Recovering [record.Partitions]bool `cbor:"Old"`
	// Copied is the newest map for which each replica has copied. Only FinishCopy raises it, and it is empty after a Suspect.
	Copied [record.Partitions]placement.ID
	// CopiedUnder is the other half of each Copy.
	CopiedUnder [record.Partitions]placement.Addressing `cbor:",omitzero"`
	// Dropping marks the replicas that are being deleted. Each is Recovering too.
	Dropping [record.Partitions]bool
	// Refilled means that at some time since SuspectDisk no replica was Recovering. One that is now has lost no documents.
	Refilled bool
	// Blank means that the disk has lost its documents, and has had no Source since. The map in its folder may be long past.
	Blank bool
	// Emptied is set with Blank, and lasts until Refilled.
	Emptied bool `cbor:",omitempty"`
	// RefilledUnder is the map that was in force when the disk last ceased to be Emptied.
	RefilledUnder placement.ID `cbor:",omitempty"`
}

// Copy returns the last that a replica finished.
func (d *Durable) Copy(p record.Partition) Copy {
	return Copy{Map: d.Copied[p], Under: d.CopiedUnder[p]}
}

// A Set is the replicas of one store. Its zero value has just started on a provisioned disk. It is not safe for concurrent use.
type Set struct {
	durable Durable
	// informed means that every peer in reach has said what it remembers of this store, and
	// caughtUp that each has been caught up with. Neither is cleared while the process lasts.
	informed, caughtUp bool
	// sources holds those of each replica that is not Whole, since it was last suspected.
	sources [record.Partitions]map[string]Source
}

// Restart returns the Set of a process that starts from a disk. A drop that was under way is called off.
func Restart(d Durable) Set {
	s := Set{durable: d}
	for p, dropping := range d.Dropping {
		if dropping {
			s.Release(record.Partition(p))
		}
	}
	return s
}

// Durable returns what to save. The caller must not change it.
func (s *Set) Durable() *Durable { return &s.durable }

// State returns that of a replica under the map in force.
func (s *Set) State(l peers.Layout, p record.Partition) State {
	switch {
	case s.durable.Recovering[p]:
		return Recovering
	case !s.caughtUp:
		return Starting
	case !s.durable.Copy(p).covers(l, l.Now):
		return Copying
	}
	return Ready
}

// Whole reports whether a replica is neither Recovering nor Copying.
func (s *Set) Whole(l peers.Layout, p record.Partition) bool {
	return !s.durable.Recovering[p] && s.durable.Copy(p).covers(l, l.Now)
}

// HasCopied reports whether a replica has copied for a map, or for a later one, though perhaps from machines that stores have left.
func (s *Set) HasCopied(m *placement.Map, p record.Partition) bool {
	return s.durable.Copy(p).reaches(m)
}

// Counts reports whether a replica is part of majorities. Until its peers have spoken, a rollback would look like a restart.
func (s *Set) Counts(p record.Partition) bool { return s.informed && !s.durable.Recovering[p] }

// Started reports whether the peers in reach have said what they remember of this store, and whether it has caught up with them.
func (s *Set) Started() (informed, caughtUp bool) { return s.informed, s.caughtUp }

// Start notes how far the start has got, and reports whether that is further than before. Catching up ends Starting.
func (s *Set) Start(informed, caughtUp bool) (progress bool) {
	progress = informed && !s.informed || caughtUp && !s.caughtUp
	s.informed, s.caughtUp = s.informed || informed, s.caughtUp || caughtUp
	return progress
}

// Suspect makes a replica Recovering. Whatever it had copied or heard is void.
func (s *Set) Suspect(p record.Partition) {
	s.durable.Recovering[p], s.durable.Copied[p], s.sources[p] = true, "", nil
}

// SuspectDisk is Suspect of every replica, and of the documents.
func (s *Set) SuspectDisk() {
	s.durable.Refilled = false
	for p := range record.Partitions {
		s.Suspect(record.Partition(p))
	}
}

// NoteRefill brings Durable.Refilled up to date, and reports whether that changed it.
func (s *Set) NoteRefill(under placement.ID) bool {
	news := !s.durable.Refilled && !slices.Contains(s.durable.Recovering[:], true)
	if news && s.durable.Emptied {
		s.durable.RefilledUnder = under
	}
	if news {
		s.durable.Refilled, s.durable.Emptied = true, false
	}
	return news
}

// SetBlank sets Durable.Blank and Durable.Emptied when the documents are found lost, or clears them on an operator's word.
func (s *Set) SetBlank(blank bool) { s.durable.Blank, s.durable.Emptied = blank, blank }

// AddSource notes that a replica now holds all that a peer had. The caller sees that no Suspect came between.
func (s *Set) AddSource(p record.Partition, name string, source Source) {
	if s.sources[p] == nil {
		s.sources[p] = map[string]Source{}
	}
	s.sources[p][name], s.durable.Blank = source, false
}

// Recover ends Recovering. The caller has seen Coverage return Covered, or has declared the loss that it returned.
func (s *Set) Recover(p record.Partition) { s.durable.Recovering[p] = false }

// Own is what a store knows of itself as a Source, besides what its Set does.
type Own struct {
	Name, Disk              string
	MapUnsaved, Unconfirmed bool
}

func (s *Set) evidenceWith(own Own, l peers.Layout, p record.Partition) evidence {
	e := s.evidence(l, p)
	e.sources[own.Name] = Source{Recovering: s.durable.Recovering[p], Copied: s.durable.Copy(p), MapUnsaved: own.MapUnsaved, Unconfirmed: own.Unconfirmed, Disk: own.Disk}
	return e
}

// HeldUpBy returns the lost disks of moved stores for which a copy waits, if it waits for nothing else.
// It finishes when a silent store returns, or when their loss is declared.
func (s *Set) HeldUpBy(l peers.Layout, own Own, p record.Partition, gone Gone) (disks []string) {
	e, supposed := s.evidenceWith(own, l, p), gone
	supposed.Declared = func(disk string) bool { disks = append(disks, disk); return true }
	if e.coversEarlierMaps(gone) || !e.coversEarlierMaps(supposed) {
		return nil
	}
	return disks
}

// FinishCopy ends Copying if the sources allow it, and reports whether they do.
func (s *Set) FinishCopy(l peers.Layout, own Own, p record.Partition, gone Gone) bool {
	if !s.evidenceWith(own, l, p).coversEarlierMaps(gone) {
		return false
	}
	if s.durable.Copied[p], s.durable.CopiedUnder[p] = l.ID(), l.Now.Addressing(); s.Whole(l, p) {
		s.sources[p] = nil
	}
	return true
}

// BeginDrop makes a replica that is to be deleted Recovering until Release. So if the next map brings
// it back meanwhile, it acknowledges nothing, and has then lost nothing that it did.
func (s *Set) BeginDrop(p record.Partition) {
	s.Suspect(p)
	s.durable.Dropping[p] = true
}

// Release makes a partition that is not this store's as if it had never been. A map that brings it here has it copied afresh.
func (s *Set) Release(p record.Partition) {
	s.durable.Recovering[p], s.durable.Dropping[p], s.durable.Copied[p], s.sources[p] = false, false, "", nil
}

// IdentifyMaps gives the IDs of maps to a disk of release 0.1.0, which has their versions.
func (s *Set) IdentifyMaps(maps []*placement.Map) {
	for p, copied := range s.durable.Copied {
		for _, m := range maps {
			if copied == placement.IDFromWord(uint64(m.Version)) {
				s.durable.Copied[p] = m.ID
			}
		}
	}
}
