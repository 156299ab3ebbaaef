# A rehearsal reached the real network

**What.** A rehearsal whose map or backup named a real gateway told it of the moves, and the real stores stood down. Its reports then reached the partner. A rehearsal also posted to the real webhooks, and said that a hazard had ended.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Only the command kept the two apart. The nodes had the same keys, and called whatever their documents named.

**Tried and undone.** Commit `7fbdc942` had a rehearsing node ask each address whether it was of the copy, and remember the answer for 2 s. A node said yes if it held the copy's maps and moves, so that was a guess.
Its own test failed with "a real store takes the rehearsal's documents", and hung. Commit `a9f91e02` took it out.

**Fix.** Every call between nodes carries the name of the caller's rehearsal, beside the name of the node that it is meant for. The node that is called decides, with no further call and no memory. A rehearsal's gateways admit no partner, and its stores post to no webhook and write no file for a partner.
A takeover now names the rehearsal that it ends. A higher number used to do, so a copied disk with a later takeover ended the rehearsal. A site that has yet to be told what it is calls no gateway that stayed behind.

**Test.** `TestARehearsalLeavesTheRealNetworkAndItsPartnerAlone` draws which machines are moved, with what disks, and when the flag is given. Also `TestARehearsalThatTakesOverIsTheNetwork` and `TestARehearsalPostsToNoWebhookUntilItTakesOver`.

**Cost.** A rehearsal cannot exercise links or webhooks. A rebuilt site with no flag gets nothing back from a partner through a gateway that stayed, until it takes over.
