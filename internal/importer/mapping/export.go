package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"entente/internal/export"
	"entente/internal/importer/table"
	"entente/internal/intake"
	"entente/internal/record"
)

// The columns of Entente's own files: facts as CSV or GeoJSON, and observations as NDJSON.
const (
	ownThing = iota
	ownAttribute
	ownNetwork
	ownSource
	ownBoot
	ownSeq
	ownValue // from here on they are optional
	ownType
	ownFormat
	ownReportedBy
	ownLatest
	ownRepeats
	ownLocation
	ownGeometry
	ownLongitude
	ownLatitude
)

// Own is the mapping of Entente's own exports. Any file that names a fact and an
// observation on each row is one, whatever else has been removed from it.
var Own = func() *Mapping {
	m := &Mapping{Feed: "entente-export", time: none, place: place{ownGeometry, ownLongitude, ownLatitude, none, "", false}}
	for i, name := range []string{
		"thing", "attribute", "network", "source", "boot", "seq", "value", "value_type", export.Marker,
		"reported_by", "latest", "repeats", "location", "geometry", "longitude", "latitude",
	} {
		m.Shape = append(m.Shape, table.Column{Name: name, Optional: i >= ownValue, Verbatim: true})
	}
	m.Calendar.Zone = time.UTC
	return m
}()

// ReadOwn fills in a row of Own's shape, as a repeat of the observation that it shows.
func ReadOwn(r *Reading, row *table.Row) (err error) {
	*r = Reading{Observations: r.Observations[:0]}
	cells := row.Cells
	for i := 0; i < len(cells) && !row.JSON; i++ {
		cells[i].Text = export.Unguard(cells[i].Text)
	}
	if v := plain(cells[ownFormat]); v != "" && v != export.Format {
		return fmt.Errorf("the export is of format %.20q, but this program reads only format %s: upgrade it", v, export.Format)
	}
	if cells[ownNetwork].Text == "" && cells[ownValue].Text == "" {
		return nil // a fact with no evidence
	}
	// An export does not say which facts rest on home-only reports, and whoever
	// may have the others has the originals.
	o := intake.Observation{Thing: cells[ownThing].Text, Attribute: cells[ownAttribute].Text, HomeOnly: true}
	if o.Repeats, err = reference(cells); err != nil {
		return err
	}
	if o.Value, o.Withdrawn, err = ownValueOf(cells[ownValue], cells[ownType].Text, row.JSON); err != nil {
		return Own.inColumn(ownValue, err)
	}
	if when := cmp.Or(cells[ownReportedBy], cells[ownLatest]); when.Text != "" {
		if o.ObservedAt, _, err = Own.instant(when); err != nil {
			return Own.inColumn(ownReportedBy, err)
		}
	}
	cells[ownGeometry] = cmp.Or(cells[ownGeometry], cells[ownLocation])
	if o.Location, err = Own.locate(cells); err != nil {
		return err
	}
	r.Observations = append(r.Observations, o)
	return nil
}

// reference names the row's observation or, if that is itself a repeat, the original.
func reference(cells []table.Cell) (*intake.Reference, error) {
	r := &intake.Reference{Network: cells[ownNetwork].Text, Source: cells[ownSource].Text, Boot: cells[ownBoot].Text}
	if original := cells[ownRepeats].Text; original != "" {
		if json.Unmarshal([]byte(original), r) != nil {
			return nil, errors.New("repeats: it does not name an observation")
		}
		return r, nil
	}
	var err error
	if r.Seq, err = strconv.ParseUint(cells[ownSeq].Text, 10, 64); err != nil {
		return nil, fmt.Errorf("seq: %.40q is not a whole number: has a spreadsheet rounded it?", cells[ownSeq].Text)
	}
	return r, nil
}

func ownValueOf(c table.Cell, kind string, typed bool) (v record.Value, withdrawn bool, err error) {
	switch {
	case kind == "" && c.Text == "":
		return v, true, nil
	case kind == "number" || kind == "" && c.Number != "":
		v, err = record.ParseNumber(cmp.Or(c.Number, c.Text))
		return v, false, err
	case kind == "boolean" || kind == "" && c.Truth:
		v, ok := booleans[table.Fold(c.Text)]
		if !ok {
			err = fmt.Errorf("%.40q is not true or false", c.Text)
		}
		return v, false, err
	case kind == "text" || kind == "" && typed:
		return record.TextValue(c.Text), false, nil
	}
	return v, false, fmt.Errorf("its value_type is %.20q, not text, number or boolean", kind)
}
