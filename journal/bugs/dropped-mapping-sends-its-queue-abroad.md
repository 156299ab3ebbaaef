# A dropped mapping's queue went abroad

**What.** A message that was queued under a home-only mapping reached the partner.

**Found by** a model acting as a tester, on running programs.

**Cause.** One that matched no filter was read as a plain observation.

**Fix.** It is kept aside. The folder also remembers which filters were home-only, until the backlog has ended.

**Test.** `TestAQueueFromUnderAHomeOnlyMappingStaysAtHome`.

**Cost.** None.
