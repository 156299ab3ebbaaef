# A node gave no profiles under the shipped unit

**What.** `pprof.url` could not be written, so a node that hung could not be looked into.

**Found by** a model, reading the code and the unit.

**Cause.** It went in the node's folder, which the unit makes read-only.

**Fix.** The unit has a `RuntimeDirectory`, and the file goes there. Making the folder writable would have let a node change its own key. The unit itself has still not been run, for want of systemd.

**Test.** `TestUnderSystemdTheProfilesAddressIsInTheRuntimeDirectory`.

**Cost.** None.
