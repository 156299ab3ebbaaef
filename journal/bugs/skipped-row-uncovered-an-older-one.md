# A skipped row uncovered an older one

**What.** A snapshot had a shelter's "open" and its later "closed". The second had a typo, `--skip-bad-rows` left it out, and the shelter opened.

**Found by** a model acting as a tester.

**Cause.** A snapshot's row may go back in time, since the snapshot is all that the feed says. One with a wrong row is not.

**Fix.** In such a file, a row that is older than the one that stands is taken only if it is no less cautious.

**Test.** The story "a wrong row uncovers no older one" of `TestTheNewestListWins`.

**Cost.** None.
