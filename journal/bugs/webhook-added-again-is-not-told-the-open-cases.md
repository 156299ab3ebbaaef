# A webhook's record followed its settings

**What.** Removed and added again, a webhook was not told the open cases. Made home-only, it was never told that a named case had closed.

**Found by** a model acting as a tester, on running programs.

**Cause.** Its record was named by its name, URL and `--home-only`.

**Fix.** Each edit names the record. It keeps the standing one if the URL is the same, and otherwise starts another.

**Test.** `TestAWebhookThatIsAddedAgainIsNew` and `TestAChangedWebhookKeepsItsCasesAndItsInterval`.

**Cost.** Edits are stored as `hook 3`.
