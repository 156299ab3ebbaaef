// Package archive is the file in which a network's data travels without a link:
// a backup, or what a partner lacks. internal/format/archive/FORMAT.md has the bytes.
//
// Each entry is encrypted by itself, so damage costs only the entries that it
// touches, and a file can be sent in parts by a client that cannot read it.
// Everything in an entry that matters is signed, and is checked by whoever loads it.
package archive

import (
	"fmt"
	"hash/crc32"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

const (
	// Mark starts an archive of any format.
	Mark = "entente archive "
	// FirstLine starts one of the format that this release writes.
	FirstLine = Mark + "2\n"
	// firstLineOf1 starts one of format 1, which is format 2 with no key and no signature.
	firstLineOf1 = Mark + "1\n"
	// MediaType is an archive's type in the API.
	MediaType = "application/vnd.entente.archive"

	// purpose keeps the signature over a whole file from being taken for another.
	purpose = "archive 2"

	maxEntry   = 128 << 20
	headerSize = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Label says what an archive is. Anyone can read it.
type Label struct {
	Network string  // that made it
	For     string  `cbor:",omitempty"` // the partner that it is carried to; empty in a backup
	Extent  *Extent `cbor:",omitempty"` // of a backup
	Key     []byte  `cbor:",omitempty"` // of the entries, encrypted to those who may read them
	// After is the ID of the backup that this one adds to. Its Extent and inventory count that one's records too.
	After string `cbor:",omitempty"`
	// Revoked counts a backup's revocations by name. The documents that follow a loss make up the Extent's count, and not this.
	Revoked int `cbor:",omitempty"`
	// Losses differs between two backups of a network that has lost data between them.
	Losses string `cbor:",omitempty"`
	// Version is the cluster version at which a backup was made.
	Version int `cbor:",omitempty"`
	// Under stands for the addresses that the nodes then had.
	Under placement.Addressing `cbor:",omitempty"`
	// Unconfirmed means that a backup may lack what only a store that was away holds.
	Unconfirmed bool `cbor:",omitempty"`
	// Salvaged means that it has what one stopped store held, and so no inventory.
	Salvaged bool `cbor:",omitempty"`
	// Owed counts the records that a leaver's last reports are to bring, and Urgent those of them that come first.
	Owed, Urgent int64 `cbor:",omitempty"`
}

func (l Label) String() string {
	if l.Salvaged {
		return fmt.Sprintf("a salvage of one store of %.70q", l.Network)
	}
	if l.Unconfirmed {
		return fmt.Sprintf("an unconfirmed backup of %.70q", l.Network)
	}
	if l.After != "" {
		return fmt.Sprintf("an incremental backup of %.70q", l.Network)
	}
	if l.For == "" {
		return fmt.Sprintf("a backup of %.70q", l.Network)
	}
	return fmt.Sprintf("carried from %.70q to %.70q", l.Network, l.For)
}

// An Entry has exactly one of its fields. Documents come before the blocks that
// need them, and inventories after those that they list.
type Entry struct {
	Documents []trust.Document     `cbor:",omitempty"`
	Block     *block.Block         `cbor:",omitempty"`
	Inventory *inventory.Inventory `cbor:",omitempty"`
	Summary   []byte               `cbor:",omitempty"` // in a backup: the pieces of one that stood
}

// A frame is an Entry, plain or encrypted, or else the first or last thing in a file.
type frame struct {
	Entry
	Encrypted *encrypted `cbor:",omitempty"`
	Label     *Label     `cbor:",omitempty"`
	End       *int       `cbor:",omitempty"` // the number of entries
	Signature *signature `cbor:",omitempty"` // beside End
}

type encrypted struct {
	_       struct{} `cbor:",toarray"`
	IsBlock bool
	Entry   []byte
}

// A signature lets a file be checked by someone who cannot read it.
type signature struct {
	_     struct{}         `cbor:",toarray"`
	Proof []trust.Document // of the store that wrote the file
	Bytes []byte
}

// A Frame is an entry as the file has it.
type Frame struct {
	frame
	payload []byte
	offset  int64
}

// IsBlock reports whether the entry is a block. Blocks that follow one another may be loaded in any order.
func (f Frame) IsBlock() bool { return f.Block != nil || f.Encrypted != nil && f.Encrypted.IsBlock }
