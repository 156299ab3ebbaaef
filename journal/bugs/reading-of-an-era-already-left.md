# A restarted store read an era that the others had left

**What.** For a few tens of milliseconds after a restart, a store stamped reports and told the time in an earlier era. The
intervals were true on that era's timeline, but their labels were 40 minutes from the network's, and one answer of
`/v1/time` paired that era's reading with the next era's token.

**Found by** the audit, in two seeds of six (101 and 106, at `75de001`). Each had a store come back on an older disk within
seconds of an era's end.

**Cause.** A store starts in the era that its disk names, and its peers keep a left era's clocks for a minute. Their answers did
say that they were in a later era, but the round was used before the store had acted on that.

**Fix.** A round that hears of a later era waits up to 0.4 s for the store to enter it, and then reads again. `/v1/time` starts
over if the era has changed between its reading and its token.
