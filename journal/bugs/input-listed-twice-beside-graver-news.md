# A report was listed twice while a summary stood

**Found by** a model acting as tester, in 68 reads of a recorded load. Another model repeated it in a test of the rule.

**How it showed.** A queued fact listed one id as a summary's entry and as a record. It was weighed once.

**Cause.** A record beside a row was known for its entry's copy only if the row's verdict was shown, and not if graver news was.

**Fix.** Both ways mark it. One that has been given the weight in its entry's place is still listed.

**Test.** `TestAnEntrysOwnRecordIsListedOnceBesideGraverNews`. **Cost.** None.
