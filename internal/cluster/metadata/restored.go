package metadata

import (
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// A Restoration is a store's word that a whole backup has come back after some losses. They took nothing that was saved before it.
type Restoration struct {
	Disks []string  `json:"disks"` // of those losses
	At    time.Time `json:"at"`    // the backup's, by the network's time
	// Version is the cluster version at which the backup was made, or 0 if that was before there were any.
	Version int `json:"version,omitempty"`
	// Under is the Addressing at the time of the backup, or 0 if it does not say.
	Under placement.Addressing `json:"under,omitempty,string"`
}

func (r *Restoration) check() error {
	if len(r.Disks) == 0 {
		return errors.New("it names no disk")
	}
	return nil
}

// LostDisks returns the disks of the losses that some documents declare.
func LostDisks(docs []Document) (disks []string) {
	for _, doc := range docs {
		if c, err := doc.Open(); err != nil || c.Kind != kindLoss {
			continue
		} else if e, err := open(doc); err == nil {
			disks = append(disks, e.body.(*Loss).Disks...)
		}
	}
	return disks
}

// NoteRestoration returns the document that says so of each loss since a backup, or nothing if there is none.
// earlier has the LostDisks of the backup's own documents.
func NoteRestoration(s *State, id *trust.Identity, r Restoration, earlier []string) []Document {
	for _, l := range s.Losses() {
		if !l.Date().Before(r.At) && !containsAll(earlier, l.Disks) && !wasRestored(s, l, func(old *Restoration) bool { return !old.At.Before(r.At) }) {
			r.Disks = append(r.Disks, l.Disks...)
		}
	}
	if slices.Sort(r.Disks); r.Disks == nil {
		return nil
	}
	r.Disks = slices.Compact(r.Disks)
	return []Document{id.Document(kindRestoration, r)}
}

// MayHaveLost reports whether some loss may have taken a record from a partition for good. began says whether the
// record can be older than a loss, and backedUp whether it must be in a backup.
// What only a former machine held was never the network's to lose.
func MayHaveLost(s *State, p record.Partition, began func(lost time.Time) bool, backedUp func(*Restoration) bool) bool {
	return slices.ContainsFunc(s.Losses(), func(l Loss) bool {
		return (l.Suspicion == nil || l.Suspicion.Former == "") && slices.Contains(l.Partitions, p) && began(l.Date()) && !wasRestored(s, l, backedUp)
	})
}

func wasRestored(s *State, l Loss, by func(*Restoration) bool) bool {
	return slices.ContainsFunc(s.byKind[kindRestoration], func(e *entry) bool {
		r := e.body.(*Restoration)
		return containsAll(r.Disks, l.Disks) && by(r)
	})
}

func containsAll(all, some []string) bool {
	return !slices.ContainsFunc(some, func(one string) bool { return !slices.Contains(all, one) })
}
