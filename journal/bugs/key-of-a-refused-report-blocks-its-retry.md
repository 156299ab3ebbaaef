# A refused report's key blocked its retry

**What.** A refused closure got `again` and exit status 0.

**Found by** a model acting as a tester, on running programs.

**Cause.** Its key stayed spent.

**Fix.** A key is freed when its report is refused or may be lost, and all keys when the folder takes another name.

**Test.** `TestAKeyIsSpentOnlyByAReportThatWaitsOrIsSaved`.

**Cost.** A batch with a refusal reads all the keys. Not measured.
