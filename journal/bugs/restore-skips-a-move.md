# A restore put a waiting map in force

**What.** A network was started again from a folder in which a map still waited. The restore settled that map, on stores that did not run, and every read got 503.

**Found by** a model acting as a tester. That a partner hands back the same words was found by reading.

**Cause.** A store's word that a map has begun or is settled, or that it has handed over, is about disks that have since been lost.

**Fix.** From a backup or a partner, the first two count only for a map that is held, and only if they skip no move. The third counts only for a store that has left the maps.

**Test.** `TestNoWordFromBeforeALossSkipsAMove`.

**Cost.** The move is made again, and needs a majority of the old map's stores too.
