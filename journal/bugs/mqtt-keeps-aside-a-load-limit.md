# A lower load limit was kept aside as an all-clear

**What.** A topic sent a limit of 3 t retained, 40 t unretained, and 3 t retained. The fact stayed settled at 40.

**Found by** a model acting as a tester, on running programs.

**Cause.** A retained all-clear that returns is kept aside, and any number with no `hazard_at` counted as one.

**Fix.** A limit is sent in doubt, so the fact is contested and shows the lower. After its topic's withdrawal it is still kept aside, since nothing would contest an old 40.

**Test.** `field` `TestARetainedLimitThatReturnsIsSentInDoubt`.

**Cost.** A bridge's replay of a limit contests the fact until the topic speaks again.
