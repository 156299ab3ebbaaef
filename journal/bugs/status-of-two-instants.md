# One status mixed two instants

**What.** Two stores gave the same holdings digest and policy version, but different picture digests. Anyone who compares
statuses under load would have seen a breach of P4. The verdicts themselves were right.

**How it was found.** The audit, on seeds 2 and 3: once in each, among some ten thousand reads.

**Cause.** Records reach the picture first and the tally afterwards, and a status read the tally and then the picture with
nothing held between. The picture digest could so cover records that the holdings digest did not. The simulation compares
digests only at rest.

**Fix.** A status reads each partition's tally and totals while no record is being added to it (`Ledger.Still`). It judges
first, holding up only that partition's imports, so that writes wait for next to nothing. `TestStillSeesNoRecordHalfAdded`.
