# A shareable list showed a home-only name

**What.** `/v1/facts?shareable=true` with `names=true` or `text` labelled things with home-only names, and found things by them.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The name was added after the row had been screened, and the search was not told that the list was for another network.

**Fix.** Such a list neither searches nor shows a name that has a home-only input.

**Test.** `TestAShareableListHasNoHomeOnlyName`.

**Cost.** A shared name is left out too while it has a home-only rival.
