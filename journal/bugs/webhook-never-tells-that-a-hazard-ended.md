# A webhook never told that a hazard had ended

**What.** A hazard ended, was back while the message was composed, and ended again. No message ever named its end.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The message left it out, but the account recorded it as closed.

**Fix.** A fact that is no longer as the look found it stays in the account as it was, and the count of those that stand is corrected by it.

**Test.** `TestAHazardThatIsBackOnlyWhileAMessageIsComposedIsEnded` and `TestACaseThatGoesWhileAMessageIsComposedIsNotCountedAsOpen`.

**Cost.** No format changed, and nothing is refused that was answered.
