# Shelter reopened by a junior never closes

**Found by** a model acting as tester, on real processes.

**How it showed.** A shelter that came back on a responder's shift stayed open after three of an officer's lists that lacked it. A responder's lists withdrew nothing of an officer's.

**Cause.** The store recalled one last word and hid lesser tellings, while the verdict counted both, and let no lower class replace.

**Fix.** The store recalls every claim that the verdict leaves standing, and any credible loader replaces the feed's earlier claims.

**Test.** `TestTheNewestListWins` in `internal/importer`: `a junior ends what an officer loaded`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
