# Officers other list withdraws a closure for good

**Found by** a model acting as tester, on real processes.

**How it showed.** A road left one of an officer's lists and went back to open, though another still said closed. A utility's planned outages likewise zeroed its current ones.

**Cause.** All feeds of one source or issuer were one witness, so one's withdrawal replaced the other's claim.

**Fix.** Only its own feed replaces a listing. A gone value that is less cautious than a sister feed's word becomes a withdrawal.

**Test.** `TestTheNewestListWins` in `internal/importer`: `one feed ends nothing of another's`, `leaving one list is no all-clear while another has the hazard`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
