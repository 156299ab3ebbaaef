# An offline retirement took away the past

**What.** After a stolen key was retired from a folder that lacked one of its crossings, both networks refused `known_at` and a merge's changes, from their next restart on.

**Found by** a model that tested the released program.

**Cause.** Stores drop a voided document, so the policy of that time could not be built again.

**Fix.** The journal keeps what is voided. If it lacks a document, the answer is by those that are left, and unsure.

**Test.** `TestThePastOutlivesTheDocumentsThatARetirementVoids`.

**Cost.** Up to 512 KiB for each retirement, in the new format `voided 1`.
