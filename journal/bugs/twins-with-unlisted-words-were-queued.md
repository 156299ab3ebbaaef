# Twins that differed in unlisted words were queued

**What.** Twins such as `x` and `X`, whose values no treaty lists, entered the queue.

**Found by** the audit.

**Cause.** The new check for a lower limit under a twin also compared unlisted words, whose order means nothing.

**Fix.** Nothing restricts an unlisted word.

**Test.** `TestContractHTTP`, unchanged.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
