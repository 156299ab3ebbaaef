package fileimport_test

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

// Two shelters swap their ids. The files are those of one that opens as the other closes.
func TestIDsThatPassToOtherThingsReadAsAChange(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, map[string]func(feed){"swapped": func(f feed) {
		f.unvouched = true
		f.load(f.day, monday, "A,closed", "B,open")
		s := f.load(f.night, tuesday, "A,open", "B,closed")
		f.shows("A,open,-", "B,closed,-")
		knownissue.Limit(t, "ids-pass-on", s.Moved == 0, "the import gives %+v", s)
	}})
}
