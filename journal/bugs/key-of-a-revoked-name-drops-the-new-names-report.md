# A revoked name's key dropped the new name's report

**What.** Under a new name, a closure got `again`, and only the revoked one was saved.

**Found by** a model acting as a tester, on running programs.

**Cause.** Keys outlived the enrolment.

**Fix.** A key is freed when its report is refused or may be lost, and all keys when the folder takes another name.

**Test.** `TestAKeyIsSpentOnlyByAReportThatWaitsOrIsSaved`.

**Cost.** None.
