# Four waits that stay open

A model looked at each again. None gives a wrong answer.

| Known issue | What was tried | Outcome |
| --- | --- | --- |
| `closure-waits-for-revocations` | Compressing a batch of documents. The 428 kB of 1,500 revocations deflate to 105 kB, of which 96 kB are signatures | That would cut the wait about fourfold, and not end it. It was measured, and not built: the exchange would need a new encoding that both sides agree on, and a bound on what a partner can make a store inflate |
| `rekey-before-the-upgrade` | Weighed, and not built: sparing the key with which the node runs | A node that has yet to be given its new folder runs with the old key, and a stale copy of the folder has that key too. The stolen key would be spared, as in [the earlier trial](keys-and-losses-left-open.md). The command refuses, and says what to do |
| A first sharing rule in a cut copies the backlog | Weighed, and not built: sending mixed blocks with rows left out | Stores already copy during the cut, going by the last inventory that they had, urgent kinds first, so only a rule that is signed near the cut's end waits. A sealed block cannot lose rows without a new seal, which is the copy |
| One simulated run of `46fe55e` or before hung in a summary | Reproducing it on the present code, with seeds 7001 to 7032 of `TestSummariesUnderFaults` | All passed. The seed of that run was not found in the journal, so it stays untraced |
