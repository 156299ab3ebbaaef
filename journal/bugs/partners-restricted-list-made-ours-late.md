# A partner's list made ours late, though it withheld some of its rows

**What.** Nothing was reported of a line that was down, since the partner had loaded a newer edition and shared no lines.

**Found by** a model that tested the released programs from outside.

**Cause.** Its mark of a whole list crossed on a road, and was taken to speak for all kinds.

**Fix.** The recall names the partial kinds. A partner's list is not whole for a file that has one.

**Test.** `TestAPartnersListDoesNotSpeakForAKindThatItKeeps`.

**Cost.** The older list then adds its more cautious values of every kind, until the next list.
