# Jobs shrank to nothing on a distant link

**What.** With a round trip of 2 s, a store fetched one or two reports a call, raised `import_stalled`, and left its partitions to a peer that kept restarting. The link was idle.

**Found by** `TestImportsLeaveAStoreThatKeepsRestarting`, which failed in about one run of ten.

**Cause.** A slow first answer marks a link as choked, and a job there is what the link carries in 2 s. But a small job carries only itself in a round trip, and fewer bytes than were guessed. So each measure made the next job smaller.

**Fix.** A job on a choked link is never sized below 4 KiB, which is what one gets before the link has been measured.

**Test.** `TestSmallWantsCrossAChokedLinkOfLongRoundTrips`.

**Cost.** On a link of under 16 kbit/s, a job takes longer than 2 s.
