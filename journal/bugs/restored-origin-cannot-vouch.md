# A restored network could not vouch for what a stolen key had sealed

**What.** After `node retire --stolen` and a restore, a member behind a relay got none of the reports that the relay held.

**Found by** a model acting as a tester.

**Cause.** The origin must seal again the very spans that the relay holds. A backup left out which record has which position, so its larger blocks could not be cut.

**Fix.** A backup keeps the positions of the network's own shareable blocks, and a restore takes them from no other file.

**Test.** `TestARestoredOriginStillVouchesForWhatItsStolenKeySealed`.

**Cost.** A backup of 400,000 reports grew from 3.4 to 4.8 bytes a report, and its restore from 1.0 to 1.7 s, in one run each on a busy machine. What is restored from an earlier release's backup still has no positions; a drive from the origin carries it.
