# A span that its origin had lost paged the importer for ever

**What.** A partner lost every disk in the middle of a slow merge, and restored an older backup. The merge finished, with no backlog and equal pictures, but
`import_stalled` stayed raised at every importing store, and its partitions kept changing their source.

**Found by** doing that to running networks, behind a capped satellite link.

**Cause.** A span that had failed to come counted as stuck until it was held. One that no longer exists never is.

**Fix.** It also stops counting once the partner gives an import point that does not need it.
