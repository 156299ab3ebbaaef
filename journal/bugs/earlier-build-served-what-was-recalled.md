# The earlier build served what had been recalled

**Found by** a model, as a tester of the operator's tools. No release had this bug.

**How it showed.** `ef412895` opened a directory that had marks of recall, served beside stores of the newer build, and sent recalled repeats to the partner.

**Cause.** Neither the directory's format nor the cluster version had been raised.

**Fix.** Both are 6, and calls within a network go under `/6/`. A network enters it by one stop, so that no two rules judge its facts at once.

**Test.** `TestALaterFormatIsRefused` pins the number, and `test/compat` opens all that `ef412895` stored.

**Cost.** One stop, and no going back but from a backup.
