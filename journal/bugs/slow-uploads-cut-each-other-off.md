# Slow uploads cut each other off

**What.** 4,000 devices that uploaded at 10 kbit/s to one store of 256 MiB saved nothing in 45 s.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** [Two](idle-devices-stop-all-writes.md) [fixes](unfinished-requests-with-no-token-lock-a-store.md) together: connections were fewer, and a body that was arriving counted as idle. Each retry cut another upload.

**Fix.** A request with a good token is cut only once it has moved no byte for 3 s. Otherwise the newcomer is.

**Test.** `TestOnlyAnUploadThatHasStalledIsCutOff`.

**Cost.** A source that trickles bytes on every connection can keep others out, as it could before.
The 4,000 uploads are now all saved in 20 s, where `46fe55e` took 9 s with no bound on connections. On the way, 8,975 newcomers were hung up on, and tried again.
