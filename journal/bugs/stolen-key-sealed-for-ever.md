# A stolen key could seal for ever

**What.** After `node retire --stolen`, any member could still pass on blocks that the thief sealed, and every network took them as
the origin's. So did the origin. It was known, and listed as a limit.

**Cause.** The key had sealed honest blocks too, which relays and backups hold, so its seals had to go on verifying.

**Fix.** A block from a link with such a seal is taken only if the origin seals the same span to the same root with another key. The call
that joins small blocks already asked for that, through relays if need be. It costs a round trip for each such block.

| Rejected, on paper | Why |
| --- | --- |
| Refuse the key's seals outright | A relay could never pass on the honest blocks, and old backups would not load. |
| List the honest blocks in the retirement | The root is offline and knows no frontier, and the list grows with the data. |
