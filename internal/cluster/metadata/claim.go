package metadata

import (
	"errors"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// When most stores lose their disks, they forget whether the network has left their machines. Only its folder knows.
// So they confirm no report until the root has claimed them, with a folder whose other documents would have stood them down.

// A lossClaim is the root's word that the machines which have some empty disks are the network's.
type lossClaim struct {
	Disks []string `json:"disks"`
}

func (c *lossClaim) check() error {
	if len(c.Disks) == 0 {
		return errors.New("it names no disk")
	}
	return nil
}

// ErrUnclaimed is why a store confirms no report in a partition that AwaitsClaim.
var ErrUnclaimed = errors.New("stores have lost their disks, and cannot tell whether the network has left their machines. " +
	"Run 'entente sync FOLDER' with the network's latest folder, or end the loss")

// Claim returns the document that claims the disks of every open loss that waits for one, or nothing if none does.
func Claim(s *State, root *trust.Root) []Document {
	var claim lossClaim
	for _, l := range s.unclaimed {
		claim.Disks = append(claim.Disks, l.Disks...)
	}
	if slices.Sort(claim.Disks); claim.Disks == nil {
		return nil
	}
	claim.Disks = slices.Compact(claim.Disks)
	return []Document{root.Document(kindLossClaim, claim)}
}

// AwaitsClaim reports whether any of some partitions is in an open loss of emptied disks that the root has not claimed.
// None waits while most of the stores, and a replica of each partition, have kept their disks, or in a rehearsal, which has been told what it is.
func AwaitsClaim(s *State, parts ...record.Partition) bool {
	return slices.ContainsFunc(s.unclaimed, func(l Loss) bool {
		return slices.ContainsFunc(parts, func(p record.Partition) bool { return slices.Contains(l.Partitions, p) })
	}) && mayHaveForgottenLeaving(s) && !s.Rehearses()
}

// mayHaveForgottenLeaving reports whether the open losses have emptied most of the stores, or all the replicas of a partition.
// The second shows first, when all the stores are empty and start one by one.
func mayHaveForgottenLeaving(s *State) bool {
	var emptied []string
	for _, l := range s.openLosses {
		if !l.Emptied {
			continue
		} else if l.Documents {
			return true
		}
		for _, disk := range l.Disks {
			name, _, _ := strings.Cut(disk, "/")
			emptied = append(emptied, name)
		}
	}
	return s.SiteAfter(emptied) > 0
}

// unclaimedOf returns those of some open losses that wait for a claim.
func (s *builder) unclaimedOf(open []Loss) []Loss {
	claimed := map[string]bool{}
	for _, e := range s.byKind[kindLossClaim] {
		for _, disk := range e.body.(*lossClaim).Disks {
			claimed[disk] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(open), func(l Loss) bool {
		return !l.Emptied || !slices.ContainsFunc(l.Disks, func(disk string) bool { return !claimed[disk] })
	})
}
