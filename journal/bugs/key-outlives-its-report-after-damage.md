# A key outlived its report after damage

**What.** Lost reports were handed over again, acknowledged, and never sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** Their keys survived.

**Fix.** A key is freed when its report is refused or may be lost, and all keys when the folder takes another name.

**Test.** `TestAKeyIsSpentOnlyByAReportThatWaitsOrIsSaved`.

**Cost.** After damage, a report that was saved out of turn may be saved twice.
