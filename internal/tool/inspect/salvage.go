package inspect

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// Salvage writes all that a stopped store holds as an archive that its network can restore.
// The store's own key seals what had no seal yet. It returns how many records it wrote,
// and what it could not read.
func Salvage(w io.Writer, from host.Disk, id *trust.Identity, known []metadata.Document) (records int, unread []error, _ error) {
	disk := &dyingDisk{Disk: from, failed: map[string]error{}}
	if err := standing.CheckOwner(disk, id); err != nil {
		return 0, nil, err
	}
	file, err := host.ReadFile(disk, gossip.FileName)
	if err != nil {
		unread = append(unread, err)
	}
	keys, _ := metadata.Build(id.Anchor(), slices.Concat(trust.Split(file), known, id.Proof.Documents)...) // the rest count without the void ones
	if keys.Rehearses() {
		return 0, nil, errors.New("this store is of a rehearsal, and the real network would take its reports for real ones")
	}
	l, found, err := openLedger(disk, keys, id, func(error) {})
	if err != nil {
		return 0, nil, err
	}
	defer l.Close()
	for _, damage := range found.Damage {
		unread = append(unread, errors.New(damage))
	}
	out, err := archive.NewWriter(w, archive.Label{Network: keys.Home(), Salvaged: true}, id, keys.Recipients(keys.Home()))
	if err != nil {
		return 0, nil, err
	}
	const batchBytes = 1 << 20
	for docs := keys.Documents(); len(docs) > 0; {
		some := trust.FirstBatch(docs, batchBytes)
		_ = out.Write(archive.Entry{Documents: some}) // Close reports it
		docs = docs[len(some):]
	}
	for p := range record.Partitions {
		for _, span := range l.Split(l.Frontier(record.Partition(p)).Minus(nil)) {
			blocks, err := l.Serve(span, true)
			if err != nil {
				unread = append(unread, fmt.Errorf("%s: %w", span, err))
				continue
			}
			for _, b := range blocks {
				if err := out.Write(archive.Entry{Block: &b}); err != nil {
					return 0, nil, err
				}
			}
			records += span.Len()
		}
	}
	return records, append(unread, disk.failures()...), out.Close()
}
