package standing

import (
	"fmt"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
)

// CheckOwner refuses a directory that belongs to another store, or to another founding,
// even one of the same name. It writes nothing, so call it before anything opens the directory.
func CheckOwner(disk host.Disk, id *trust.Identity) error {
	ours := id.Anchor()
	var saved notes
	if b, err := logstore.ReadNotes(disk); err != nil {
		return err
	} else if b != nil {
		if err := wire.Unmarshal(b, &saved); err != nil {
			return err
		}
	}
	theirs := saved.Founding
	if theirs == "" {
		// Release 0.1.0 noted none, and damage can erase the note. Only home's own maps are ever held.
		text, _ := host.ReadFile(disk, gossip.FileName) // the board reports a file that it cannot read
		if owner, ok := metadata.OwnerOf(trust.Split(text)); ok {
			theirs = owner.String()
		}
	}
	if theirs != "" && theirs != ours.String() {
		return fmt.Errorf("the data directory belongs to the network founded as %s, and this node to %s. "+
			"If it is left from a rehearsal, empty it; it has not been changed", theirs, ours)
	}
	if saved.Owner != "" && saved.Owner != id.Node {
		return fmt.Errorf("the data directory belongs to %s, and this node is %s. Give each store its own; it has not been changed", saved.Owner, id.Node)
	}
	return nil
}

// OldPartitions returns how many partitions a store's saved notes mark as old.
func OldPartitions(saved []byte) (int, error) {
	var st Standing
	err := st.read(logstore.Found{Notes: saved})
	return len(record.PartitionsWhere(func(p record.Partition) bool { return st.replicas.Durable().Recovering[p] })), err
}
