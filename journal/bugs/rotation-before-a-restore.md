# A rotation before a restore dropped what the backup had

**What.** A site was rebuilt from an old copy of its folder, rotated, and then restored. The backup's sharing rule was dropped in silence, so a restricted kind crossed.
Reports under the keys of rekeyed stores were refused for good, and a stolen key's token worked again.

**Found by** a model that tested the operator's tools.

**Cause.** The end of a rotation lists what the stores hold of the old root, and all else counts as a thief's. These stores had lost their documents, so the list was short.

**Fix.** A store adds to that list when the lost documents come back. After a loss, a backup that is older than the rotation brings all that would have lasted.
A partner's copies bring only credentials and rules that give nobody more, since that partner may be the thief. To refuse the rotation during a loss would leave a stolen root in force, and would not help once the loss had ended.

**Test.** `TestWhatALossTookBeforeARotationComesBack`, and the tester's three scripts.

**Cost.** After a loss, the thief of a former root can have a rule narrowed through a partner that helps it. The keys that come back count as stolen, so their tokens must be issued again.
A retirement or a wider rule that only a partner holds does not come back, since it has the very bytes of one that the thief signed.
