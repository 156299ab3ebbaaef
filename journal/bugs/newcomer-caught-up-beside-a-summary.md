# A newcomer showed as clear what its hub showed as closed by a summary

**What.** A member's thin line was cut after its summary had reached the hub, and before its history had. The hub's newcomer caught up, and showed 40 closed roads as clear.

**Found by** a model that tested the released program.

**Cause.** The goal was the hub's inventory, and a summary is in none.

**Fix.** The newcomer asks each neighbour which summaries stand, waits until each of those has ended, and takes an inventory that was signed after that. A note in the inventory was considered, but earlier releases refuse an inventory with a note that they do not know.

**Test.** `TestANewcomerWaitsForTheRecordsBehindItsHubsSummary`.

**Cost.** There is one more call between networks, `store/summarised`. A newcomer is partial until the history behind its neighbours' summaries has come. A neighbour on an earlier release cannot be asked, so the fault remains behind such a hub.
