# A lost summary undid a parting

**What.** A partner's `apart` crossed only in a summary, and the partner was then dropped. The ids were agreed again, and a closed road became clear, in no queue. A link that only the summary had lost its warning likewise.

**Found by** two models acting as testers, on real processes.

**Cause.** A summary that ends without its records left no doubt for a word on a link.

**Fix.** Each such word that is not held leaves a doubt with no value on the facts of its id, so they are queued until a ruling or later reports.

**Test.** `summarysync` `TestALostWordOnALinkQueuesItsThing`.

**Cost.** If a lost summary had many new links, the facts of all those ids are queued.
