// Package incident writes and checks the record of an incident: each report of a period and an area, once, in Parquet.
//
// A record is a ZIP file. It is made in [Parts] parts, each of a few partitions and signed by the store that wrote it, so that
// several stores can share the work, and one that fails costs only its part. README.md has the format.
package incident

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
)

// MediaType is that of a record, and of any of its parts.
const MediaType = "application/zip"

// Mark begins a record.
const Mark = "PK\x03\x04"

// Parts is how many parts every record has.
const Parts = 32

// format names the layout, and is the purpose of each signature.
const format = "entente record 1"

const coverName = "record.json"

func tableName(part int) string { return fmt.Sprintf("reports/%02d.parquet", part) }
func sealName(part int) string  { return fmt.Sprintf("seals/%02d.json", part) }

// PartitionsOf returns those of a part, in order.
func PartitionsOf(part int) []record.Partition {
	return record.PartitionsWhere(func(p record.Partition) bool { return partOf(p) == part })
}

func partOf(p record.Partition) int { return int(p) * Parts / record.Partitions }

// A Scope says which reports a record has.
type Scope struct {
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
	Areas      []string  `json:"areas,omitempty"`
	Boundaries []string  `json:"boundaries,omitempty"` // a digest of each area's
	HomeOnly   bool      `json:"home_only"`            // home-only reports and restricted kinds are included
}

// A Cover says what a record is, and has the documents that lead to its stores' keys.
type Cover struct {
	Scope     Scope          `json:"scope"`
	Exporter  string         `json:"exporter"` // the network's root key
	Cuts      []answer.Merge `json:"cuts"`     // that touch the period, newest first
	Stale     bool           `json:"stale,omitempty"`
	Documents []string       `json:"documents,omitempty"`
}

// Counts are those of some reports.
type Counts struct {
	Reports       int64 `json:"reports"`
	MayBeInPeriod int64 `json:"may_be_in_period"` // of them
	MayBeInArea   int64 `json:"may_be_in_area"`
}

func (c *Counts) add(more Counts) {
	*c = Counts{c.Reports + more.Reports, c.MayBeInPeriod + more.MayBeInPeriod, c.MayBeInArea + more.MayBeInArea}
}

func (c *Counts) count(surelyInPeriod, surelyInArea bool) {
	if c.Reports++; !surelyInPeriod {
		c.MayBeInPeriod++
	}
	if !surelyInArea {
		c.MayBeInArea++
	}
}

// A seal is a store's word on one part.
type seal struct {
	Scope Scope `json:"scope"`
	Part  int   `json:"part"`
	Counts
	SHA256    string           `json:"sha256"`
	Freshness answer.Freshness `json:"freshness"`
}

// A signed is a cover or a seal as a file. The signature is over the SHA-256 of the file's name, a newline and the bytes of Contents.
type signed struct {
	Format    string          `json:"format"`
	Contents  json.RawMessage `json:"contents"`
	Key       []byte          `json:"key"`
	Signature []byte          `json:"signature"`
}

func digestOf(name string, contents []byte) []byte {
	sum := sha256.Sum256(append([]byte(name+"\n"), contents...))
	return sum[:]
}

func writeSigned(to *zip.Writer, name string, contents any, by block.Signer) error {
	text, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	file, err := to.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
	if err != nil {
		return err
	}
	key := by.KeyID()
	return json.NewEncoder(file).Encode(signed{format, text, key[:], by.Sign(format, digestOf(name, text))})
}
