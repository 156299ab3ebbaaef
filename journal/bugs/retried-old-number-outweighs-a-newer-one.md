# A retried old number outweighed a newer one

**What.** A commander's 40 t had faded behind a crew's later 3 t. His device retried under a fresh token, and the bridge was settled at 40 t, though queued. No release had this for limits.

**Found by** a model acting as tester, on the real programs.

**Cause.** A number that comes again may have been said anew, so it keeps the later copy's end. That undid its fading, even where it was the milder value.

**Fix.** Such a report is now doubted both ways. If the more cautious claims would rival it were it a retry, the fact is contested and shows the most cautious.

**Test.** `verdict` `TestARetriedNumberDisplacesNoWarierOne`.

**Cost.** The retry still queues a fact that was settled, since it has the bytes of a restarted device's news. A retry under its first token, or with a clock reading, changes nothing.
