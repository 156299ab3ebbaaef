# A reboot took a closed bridge off the map

**What.** After a reboot between two reports, the bridge had no place.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent's withdrawal ended all of its source's earlier places.

**Fix.** That withdrawal has the note `replaced by a later report`, and one with that note is no sighting.

**Test.** The case "replaced after a boot" in `internal/storage/picture/place_test.go`.

**Cost.** A store of an earlier release still drops the place, until it is upgraded and rebuilds its picture.
