# An all-clear that rested on a home-only twin was unmarked

**What.** A home-only report ended a twin's closure. The other spelling was then clear at home, with no `home_only`, while the partner queued it.

**Found by** a model that tested the released program.

**Cause.** A fact was marked when a home-only report gave it a doubt, but not when one took its doubt away.

**Fix.** Lists and single reads mark a fact that has a doubt only without home-only reports.

**Test.** `TestAnAllClearThatRestsOnAHomeOnlyTwinIsMarked`.
