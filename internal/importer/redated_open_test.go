package importer_test

import (
	"testing"

	"entente/internal/testkit/knownissue"
)

func TestACorrectedCellSoftensNoNewerHazard(t *testing.T) {
	f := newRoom(t).feed(t, "self").with(timedRows...)
	f.load(f.day, monday, "A,open,,"+monday)
	f.saw(f.night, "closed", 25)
	f.load(f.day, thursday, "A,full,,"+monday)
	shown := f.shown(f.here, "A", "status")
	knownissue.Shows(t, "corrected-cell-softens-a-hazard", shown == "full", "a crew found it closed after the row's time, and it shows %s", shown)
}
