# A write waited for a read on a hung disk

**What.** With one store's disk hung, a write was refused after 10 s although the other two stores were well. That breaks P5.

**How it was found.** `TestClientsGoOnPastADiskThatTakesNoWrites/hung`, on 2 or 3 seeds of 24. The one seed that `go test` runs passed.

**Cause.** A report that refers to another is checked against the home-only reports first, which is a default read. The store asked itself, and its barrier
fetched what it lacked and waited to write that. A disk counts as hung after 10 s, which is as long as the client waited. A dump of the goroutines at the breach showed it.

**Fix.** A barrier gives up on its own disk once one write has lasted 2 s, if another replica can answer. 48 seeds of 48 pass.
