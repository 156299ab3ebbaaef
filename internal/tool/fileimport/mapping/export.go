package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/table"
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
	ownCheck
	ownNumber
	ownHomeOnly
	ownWitness
	ownBulletin
	ownFlags
	ownToken
)

// editNote is the note of a report that an edited row makes.
const editNote = "edited in an export"

// Own is the mapping of Entente's own exports. Any file that names a fact and an
// observation on each row is one, whatever else has been removed from it.
var Own = func() *Mapping {
	m := &Mapping{Feed: answer.ExportFeed, time: none, Accuracy: time.Minute}
	m.place = place{geometry: ownGeometry, longitude: ownLongitude, latitude: ownLatitude, box: none}
	for i, name := range []string{
		"thing", "attribute", "network", "source", "boot", "seq", "value", "value_type", tabular.Marker,
		"reported_by", "latest", "repeats", "location", "geometry", "longitude", "latitude", tabular.CheckColumn, "number", "home_only", "witness", "bulletin", "flags", tabular.TokenColumn,
	} {
		m.Shape = append(m.Shape, table.Column{Name: name, Optional: i >= ownValue, Verbatim: true})
	}
	m.Calendar.Zone = time.UTC
	return m
}()

// ReadOwn fills in a row of Own's shape, as a repeat of the observation that it shows.
// If its checksum shows that it has been edited, it is instead the word of whoever loads it.
func ReadOwn(r *Reading, row *table.Row) (err error) {
	*r = Reading{Observations: r.Observations[:0]}
	cells := row.Cells
	converted := row.JSON && mayBeConverted(cells)
	for i, c := range cells {
		if !row.JSON || converted && tabular.Guarded(c.Text) {
			cells[i].Text = tabular.Unguard(c.Text)
		}
	}
	if v := plain(cells[ownFormat]); v != "" && v != tabular.Format {
		return fmt.Errorf("the export is of format %.20q, but this program reads only format %s: upgrade it", v, tabular.Format)
	}
	marked, exported := record.Fold(cells[ownHomeOnly].Text), cells[ownNetwork].Text+cells[ownCheck].Text != ""
	r.Added, r.Token = !exported, plain(cells[ownToken])
	if cells[ownNetwork].Text == "" && cells[ownValue].Text == "" {
		if cells[ownValue] = cells[ownNumber]; cells[ownValue].Text == "" {
			return nil // a fact with no evidence
		}
	}
	o := intake.Observation{Thing: cells[ownThing].Text, Attribute: cells[ownAttribute].Text}
	homeOnly, legible := booleans[marked]
	o.HomeOnly = homeOnly != record.BoolValue(false) && (marked != "" || exported)
	if cells[ownNetwork].Text == "" && cells[ownType].Text == "" && !row.JSON {
		cells[ownType].Text = "text" // somebody has filled in a fact that had no value
		if _, err := record.ParseNumber(cells[ownValue].Text); err == nil {
			cells[ownType].Text = "number"
		}
	}
	if o.Value, o.Withdrawn, err = ownValueOf(cells[ownValue], cells[ownType].Text, row.JSON); err != nil {
		return Own.inColumn(ownValue, err)
	}
	if r.Edited, r.Unproven, err = edited(&o, cells); err != nil {
		return err
	}
	if cells[ownGeometry] = cmp.Or(cells[ownGeometry], cells[ownLocation]); r.Edited {
		if marked != "" && !legible {
			return Own.inColumn(ownHomeOnly, fmt.Errorf("%.40q is not true or false", cells[ownHomeOnly].Text))
		}
		if showed, err := reference(cells); err == nil {
			r.Showed = showed
		}
		if o.Note = editNote; !exported { // any other row's place is somebody else's word
			o.Location, err = Own.locate(r, cells)
		}
		r.Observations = append(r.Observations, o)
		return err
	}
	if cells[ownBoot].Text == "" && cells[ownRepeats].Text == "" || o.Attribute == "" { // as earlier releases saved a space
		r.Unnamed = true
		return nil
	}
	if o.Repeats, err = reference(cells); err != nil {
		return err
	}
	o.Witness, o.Bulletin = cells[ownWitness].Text, cells[ownBulletin].Text
	echo := cells[ownRepeats].Text != ""
	if !echo {
		o.Repeats.Witness = o.Witness
	}
	r.Unordered = echo || strings.Contains(cells[ownFlags].Text, answer.FlagBackdated)
	if when := cmp.Or(cells[ownReportedBy], cells[ownLatest]); when.Text != "" && !echo {
		if o.ObservedAt, _, err = Own.instant(when); err != nil {
			return Own.inColumn(ownReportedBy, err)
		}
	}
	if o.Location, err = Own.locate(r, cells); err != nil {
		return err
	}
	r.Observations = append(r.Observations, o)
	return nil
}

// mayBeConverted reports whether a JSON row may have been made from a CSV export, with its apostrophes.
// It was not if its checksum covers one, or if it is an observation, as those are never CSV.
func mayBeConverted(cells []table.Cell) bool {
	thing, attribute, value := cells[ownThing].Text, cells[ownAttribute].Text, cells[ownValue].Text
	return cells[ownLatest].Text == "" && (!slices.ContainsFunc([]string{thing, attribute, value}, tabular.Guarded) ||
		cells[ownCheck].Text != tabular.Check(thing, attribute, record.TextValue(value)))
}

// edited reports whether a row says something other than what was exported, or
// whether nothing can tell. An edit to the number column is put into o.
func edited(o *intake.Observation, cells []table.Cell) (edited, unproven bool, err error) {
	check := cells[ownCheck].Text
	edited = cells[ownNetwork].Text == "" || check != "" && check != tabular.Check(o.Thing, o.Attribute, o.Value)
	if edited && (o.Withdrawn || cells[ownValue].Text == "") {
		return false, false, errors.New("value: it has been made blank since it was exported: fill it in, or remove the row")
	}
	// A spreadsheet that saves in an older encoding changes rows that nobody has touched.
	if text := o.Thing + o.Attribute + o.Value.Text; edited && (strings.ContainsRune(text, utf8.RuneError) || check != "" && strings.Contains(text, "?")) {
		return false, false, fmt.Errorf("it is not as it was exported, and has a ? or bytes that are not UTF-8: save the file as CSV UTF-8; if a ? is meant, make its %s and network blank", tabular.CheckColumn)
	}
	if edited && len(utf16.Encode([]rune(o.Value.Text))) == longestCell {
		return false, false, errors.New("value: a spreadsheet has cut it short: remove the row")
	}
	if text := cmp.Or(cells[ownNumber].Number, cells[ownNumber].Text); !edited && check != "" && text != "" && o.Value.Kind == record.Number {
		// A spreadsheet may have saved it with a decimal comma, but in an edit a comma could also group thousands.
		switch n, err := record.ParseNumber(strings.Replace(text, ",", ".", 1)); {
		case err == nil && isRounded(n, o.Value):
		case err != nil || strings.Contains(text, ","):
			return false, false, fmt.Errorf("number: %.40q is not as it was exported, and is not a number like 1234.5", text)
		default:
			o.Value, edited = n, true
		}
	}
	return edited, !edited && check == "", nil
}

// longestCell is the most UTF-16 units that a workbook's cell holds.
const longestCell = 32767

// isRounded reports whether a spreadsheet may have saved n for a value. Of a long number it may keep only five digits.
func isRounded(n, value record.Value) bool {
	x, _ := strconv.ParseFloat(n.String(), 64)
	y, _ := strconv.ParseFloat(value.String(), 64)
	return x == y || len(value.String()) > tabular.LongestNumber && math.Abs(x-y) <= 1e-4*math.Abs(y)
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
		v, ok := booleans[record.Fold(c.Text)]
		if !ok {
			err = fmt.Errorf("%.40q is not true or false", c.Text)
		}
		return v, false, err
	case kind == "text" || kind == "" && typed:
		return record.TextValue(c.Text), false, nil
	}
	return v, false, fmt.Errorf("its value_type is %.20q, not text, number or boolean", kind)
}
