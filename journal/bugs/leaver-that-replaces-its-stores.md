# A leaver that replaced its stores gave no last import point

**What.** A network left in a cut, and then moved to new stores. Its last reports crossed, but the partner's import point stayed before them.

**Found by** a model, by reading.

**Cause.** The point needed a dated list from most stores that had ever held each partition. Those that came after the leaving have none.

**Fix.** Each store says under which map it listed. Only the stores of maps up to the highest of those count.

**Test.** `TestALeaverThatReplacesAllItsStoresGivesALastImportPoint`.

**Cost.** One more memo from each store of a leaver.
