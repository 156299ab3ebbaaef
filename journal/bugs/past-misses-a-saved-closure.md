# The past gave an all-clear after a closure had been saved

**What.** A read with `known_at` showed a road as clear, and not as unsure, at a time when its closure had been saved and shown.

**Found by** a model that checked clients' records under faults, before any release.

**Causes.** A checkpoint's stamp says from when its records may have come.

1. The recorder took that from its own replica, which proves nothing while it is cut off or behind.
2. Any store's later stamp overruled the next checkpoint's. But a stamp speaks only for what no earlier checkpoint has. This and the next were found by reading.
3. Only the next checkpoint's records were unsure, though it may have read its ranges before the time in question.

**Fix.** The stamp follows the rounds of repair after which the replica held all that a majority did, which needs no new call. A read goes through the later checkpoints of all stores until one rules out any more. One that took over ten seconds to date is not saved.

The journal of documents had the first and the third, and ignored a revocation that it had yet to note. It got the same fix.
That was not enough among five stores or more, where a majority of the journal's replicas can be cut off together while the rest take a revocation. Their rounds of repair went on dating the journal, so the whole cut had a sure all-clear.
The stamp now also begins no later than the recorder's lease did, and an entry is saved only under a lease. Both use what an idle network already knows.

**Cost.** When another store takes over a partition's checkpoints, or partitions move, the things that change next are unsure back to the checkpoint before.

**Test.** `TestARecorderThatIsBehindGivesThePastNoAllClear`, for the first cause, `TestThePastTrustsNoSourceThatHadBeenRevoked` and `TestThePastTrustsNoSourceWhoseRevocationItsJournalMissed`.
