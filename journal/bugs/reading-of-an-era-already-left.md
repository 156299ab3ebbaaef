# A restarted store read an era that the others had left

**What.** For a few tens of milliseconds after a restart, a store stamped reports and told the time in an earlier era. The
intervals were true on that era's timeline, but their labels were 40 minutes from the network's, and one answer of
`/v1/time` paired that era's reading with the next era's token.

**Found by** the audit, in two seeds of six (101 and 106, at `75de001`). Each had a store come back on an older disk within
seconds of an era's end.

**Cause.** A store starts in the era that its disk names, and its peers keep a left era's clocks for a minute. Their answers did
say that they were in a later era, but the round was used before the store had acted on that.

**First fix.** A round that heard of a later era waited up to 0.4 s for the store to enter it. A slower store still read the old one.

**Fix.** An answer from a store that is in a later era no longer counts in the round, except for the crossing that relates the two
eras. The floor on disk gives no token until a round has succeeded. `/v1/time` starts over if the era has changed between its
reading and its token. `TestASlowStoreOnAnOlderDiskTellsNoTimeOfTheEraThatWasLeft` never lets the store follow at all.

**Cost.** Two stores that share only a third can no longer each keep an era with it. Such a store counts as cut off, not as having
lost its era, so that it founds the next with a growing wait: 28 eras in ten simulated minutes, against 11 before.
