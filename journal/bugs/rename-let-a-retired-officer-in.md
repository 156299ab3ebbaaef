# A rename for a newcomer let a retired officer back in

**Found by** a model, as tester.

**How it showed.** A retired officer's address went to a newcomer. The operator added a rename of that address. The retired officer signed in under the new name, and the newcomer was shut out.

**Cause.** A rename applied to every subject that had ever come with that address.

**Fix.** A rename names the provider's `subject`, which the refusal shows. One with `from` names only a newcomer, and keeps those who already have its new name, so signed tables go on working.

**Test.** `TestAPersonStaysOneWitness`.

**Cost.** To let a retired person back in takes `subject`, where `from` used to do.
