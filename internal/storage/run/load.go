package run

import "example.org/entente/internal/model/record"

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
	c := Cursor{run: r}
	if c.head, c.err = r.readHead(); c.err != nil {
		return 0, c.err
	}
	for page := c.pageOf(Key{Thing: thing}); page < c.head.index.pages; page++ {
		i, ok := c.sectionOf(page)
		if !ok || c.section.first(i).Thing > thing {
			break
		} else if c.section.first(i).Thing == thing {
			bytes += c.section.extent(i).Size
		}
	}
	return bytes, c.err
}
