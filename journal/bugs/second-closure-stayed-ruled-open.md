# A list's second closure was covered by the ruling on its first

**What.** A list closed a bridge, then had no reading for it. An officer ruled it open. The next closure was "unchanged, confirmed", and the bridge stayed clear.

**Found by** a model that tested the released programs from outside.

**Cause.** The list in between left no record, and a row's fingerprint had no period.

**Fix.** Such a list leaves one weightless trace, after which the hazard is reported anew. So it is for a new start.

**Test.** `TestAListLeansToCaution`.

**Cost.** One more record for each hazard that goes blank, or that a list with wrong rows lacks. A feed that moves its starts at each poll reports those rows each time.
