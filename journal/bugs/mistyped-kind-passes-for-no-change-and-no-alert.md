# A mistyped kind passed for no change and no alert

**What.** With `roads` for `road`, a merge had changed nothing, and the feed and a new webhook stayed silent.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Those three checked their filters' form, and never asked for warnings.

**Fix.** The first page of each list, and the answer to adding a webhook, have `warnings`. The commands print them.

**Test.** `TestAMisspeltKindIsWarnedOf`.

**Cost.** Those calls may look through every fact once.
