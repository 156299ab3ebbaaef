package archive

import (
	"errors"
	"io"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
)

// An Extent says how much a backup has, and nothing of what. Logs and documents are only
// ever added to, so a network that has lost nothing never makes a backup of a smaller extent.
type Extent struct {
	_         struct{}                `cbor:",toarray"`
	Records   map[frontier.Life]int64 // by the life of the store that saved them
	Documents int                     // that the network itself signed
	revoked   int                     // see Label
}

// ExtentOf returns the extent of a backup of these spans and that many documents.
func ExtentOf(spans []frontier.Span, documents int) *Extent {
	e := &Extent{Records: map[frontier.Life]int64{}, Documents: documents}
	for _, span := range spans {
		e.Records[span.Log.Life] += int64(span.Len())
	}
	return e
}

// Beyond returns the least numbers of records and of documents that e has and other lacks.
func (e *Extent) Beyond(other *Extent) (records int64, documents int) {
	for life, n := range e.Records {
		records += max(n-other.Records[life], 0)
	}
	return records, max(e.Documents-other.Documents, e.revoked-other.revoked, 0)
}

// Extent returns a backup's extent. Format 1 has none in its label, so it is read as far as its inventory.
func (a *Reader) Extent() (*Extent, error) {
	for a.Label.Extent == nil {
		e, err := a.Next()
		if errors.Is(err, io.EOF) {
			return nil, errors.New("the archive has no inventory of a whole network")
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if v := e.Inventory; v != nil && v.Subject.Scope == inventory.Whole {
			return ExtentOf(v.Spans, 0), nil
		}
	}
	e := *a.Label.Extent
	e.revoked = a.Label.Revoked
	return &e, nil
}
