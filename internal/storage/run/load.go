package run

import (
	"sort"

	"example.org/entente/internal/model/record"
)

// shortTexts is how many bytes of text a report may keep and be no load: a claim takes about as many itself.
const shortTexts = 256

// IsLong reports whether a record's claim and sighting keep more text than that. Neither keeps a note.
func IsLong(r *record.Record) bool {
	n := len(r.Value.Text)
	if e := r.Extra; e != nil {
		n += len(e.Location) + len(e.Bulletin) + len(e.Repeats) + len(e.Ruling) + len(e.Cites)
	}
	return n > shortTexts
}

// HasLongLocation reports whether a record's location alone makes it long.
func HasLongLocation(r *record.Record) bool {
	return r.Extra != nil && len(r.Extra.Location) > shortTexts
}

// Load returns the bytes of text in those of an entry's claims and sightings that are long.
func (e *Entry) Load() (bytes int) {
	add := func(n int) {
		if n > shortTexts {
			bytes += n
		}
	}
	for i := range e.Claims {
		n := len(e.Claims[i].Value.Text)
		if extra := e.Claims[i].Extra; extra != nil {
			for _, text := range extra.texts() {
				n += len(*text)
			}
		}
		add(n)
	}
	for i := range e.Sightings {
		add(len(e.Sightings[i].Shape) + len(e.Sightings[i].Bulletin))
	}
	return bytes
}

// Bulk returns the bytes of a thing's entries, to within a page. It reads only the index.
func (r *Run) Bulk(thing string) (bytes int, _ error) {
	h, err := r.readHead()
	if err != nil {
		return 0, err
	}
	x := &h.pages
	for i := sort.Search(x.len(), func(i int) bool { return x.first(i).Thing >= thing }); i < x.len() && x.first(i).Thing == thing; i++ {
		bytes += x.extent(i).Size
	}
	return bytes, nil
}
