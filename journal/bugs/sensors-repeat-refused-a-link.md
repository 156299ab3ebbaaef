# A sensor's repeat refused a link after its dry run

**What.** A sensor said "open" again between each dry run of a link and its real run, so the link was refused every time.

**Found by** a model acting as a tester.

**Cause.** The dry run's digest covered every input of the facts that would open.

**Fix.** It covers what each fact would show, and only those inputs that would speak against that. A second closure still refuses the link.

**Test.** `picture` `TestWhatALinkLiftsChangesOnlyWithAWarierReport`, and `store` `TestOnlyAWarierReportRefusesALinkAfterItsDryRun`.

**Cost.** None.
