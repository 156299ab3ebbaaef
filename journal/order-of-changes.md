# One order for state that is replaced

**Problem.** Links, areas, assignments, webhooks and codes each numbered a change by what its store had read. That fails in two ways. After a loss the store reads too little, and after a pause it reads too much.

| Option | Result |
| --- | --- |
| Require each request to name what it replaces | It breaks every program that follows the released docs. Not built. |
| The last loss, and then a counter | It mends restores, but not a pause, or a rollback that is declared only later. Not built. |
| The date alone | A rebuilt site whose clocks are 40 minutes slow would lose to its own backup. Not built. |
| Refuse all changes for a while after the process has stalled | The pauses that showed the bug last tens of milliseconds, as do a busy machine's own delays. Not built. |
| **The last loss, then the date of the request, then a counter** | Chosen. It fits the numbers that are stored already, so older stores and partners obey it. |

**Dating a request that says nothing.** The kernel takes a request while its store is paused, and `TCP_INFO` says how long ago. That cannot see a proxy or a frozen machine, so the Go client also sends a date. A time token would not do: it is a lower bound in ticks of 250 ms, and so may precede the same client's last change.

**A wrong guess.** Codes and webhooks first named a digest of all losses. In 3 of the 6 seeds, a restore brought word of an earlier loss, and so voided a code that had been issued since the last. They now name only the last.

**A statement's number stays its generation.** The picture drops a source's claims by their numbers. A finer number there would let replicas differ on two statements of one generation.

**What is left.** A request with no date that a proxy or a frozen machine holds has the bytes of a new one. A first or repeated `same` takes no new place in the order, so a parting that was in flight, or lost in a rollback that nobody has noticed, can outrank it.
Two losses are ordered by wall clocks if every document of the first was lost in the second.
