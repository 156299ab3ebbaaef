// Package archive is the file in which a network's data travels without a link:
// a backup, or what a partner lacks. docs/formats/archive.md has the bytes.
//
// Everything in an archive that matters is signed, and is checked by whoever
// loads it. The checksums here only tell a damaged drive from a forgery.
package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"entente/internal/block"
	"entente/internal/inventory"
	"entente/internal/trust"
	"entente/internal/wire"
)

const (
	// Mark starts an archive of any format.
	Mark = "entente archive "
	// FirstLine starts one of the format that this release reads and writes.
	FirstLine = Mark + "1\n"
	// MediaType is an archive's type in the API.
	MediaType = "application/vnd.entente.archive"

	maxEntry   = 128 << 20
	headerSize = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Label says what an archive is. It is not signed.
type Label struct {
	Network string // that made it
	For     string `cbor:",omitempty"` // the partner that it is carried to; empty in a backup
}

func (l Label) String() string {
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
}

// A frame is an Entry, or else the first or last thing in a file.
type frame struct {
	Entry
	Label *Label `cbor:",omitempty"`
	End   *int   `cbor:",omitempty"` // the number of entries
}

// A Writer writes an archive. After an error it writes nothing more.
type Writer struct {
	w       io.Writer
	entries int
	err     error
}

// NewWriter starts an archive.
func NewWriter(w io.Writer, label Label) *Writer {
	a := &Writer{w: w}
	_, a.err = io.WriteString(w, FirstLine)
	a.put(frame{Label: &label})
	return a
}

// Write adds an entry.
func (a *Writer) Write(e Entry) error {
	a.entries++
	a.put(frame{Entry: e})
	return a.err
}

// Close marks the archive as whole.
func (a *Writer) Close() error {
	a.put(frame{End: &a.entries})
	return a.err
}

func (a *Writer) put(f frame) {
	if a.err != nil {
		return
	}
	payload := wire.MustMarshal(f)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(payload, castagnoli))
	if _, a.err = a.w.Write(header); a.err == nil {
		_, a.err = a.w.Write(payload)
	}
}
