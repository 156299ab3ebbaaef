# One device's backlog could stall a partition

**What.** A gauge that uploads 20,000 readings of one fact newest first cost many times the processor time of the same readings oldest first, under the
partition's lock. It cost that again at every restart, even after the gauge was revoked.

**Cause.** The picture compared each new claim with all that it held of that session, which is nearly always one. Here the numbers rise and the readings fall, so none supersedes
another. Rule 2 would have made this commoner: it supersedes no ruling, no repeat of another original, and no claim of higher confidence.

**Fix.** In a crowded fact a session keeps only its four highest numbers for comparison. The rest are shelved: they are judged like any other claim, and are dropped once a verdict finds them superseded.
Pruning on arrival was only ever a saving, since the verdict applies step 1 itself. That step now takes n log n time for a long session, by a Fenwick tree over starts and a
split on confidence; its old staircase moved memory on each insertion, and had no place for a fourth coordinate. Newest first now costs 0.5 s against 0.4 s, for three stores.

| Rejected, on paper | Why |
| --- | --- |
| Refuse such a batch | It is legal, and it is how some loggers empty themselves. |
| Shelve, and never look again | A device whose confidence falls and then recovers would leave most of its history in memory. |
| An index in the picture for all four coordinates | A second copy of step 1, kept up to date under the lock, for a rare case. |
