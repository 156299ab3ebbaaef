# A webhook missed a case that fell and rose

**What.** A case went from contested to settled but queued, and back. Nothing was sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** The record kept only the highest tier told.

**Fix.** A fall is recorded, and not sent. Falls only lower a tier, so their order in the record does not matter.

**Test.** `TestACaseThatFallsAndRisesIsRaisedAgain`.

**Cost.** Nine bytes for each fall, in a new kind of record, `fell 1`.
