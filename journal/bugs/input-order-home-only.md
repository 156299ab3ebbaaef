# Two inputs were listed in order of arrival

**What.** Two reports that differed only in `home_only` swapped places in a fact's inputs, depending on which came first.

**How found.** `TestNoOrderBatchingOrDuplicationChangesThePicture`, seed 33.

**Cause.** The last tie-break among inputs is their hash, which left the flag out because the shared digest never sees
a home-only report.

**Fix.** The hash covers the flag.
