# An export cleared the twin of its own closure

**What.** A default file had `road/A1` closed and `road/a1` clear, when a home-only report had reopened the first. It also lacked a queued fact whose closed twin had any home-only input.

**Found by** a model, reading the code.

**Cause.** Its rows were judged without home-only reports, and their twins with them.

**Fix.** Twins are also read without home-only reports, and a default file has the doubts that a partner has.

**Test.** `TestAFileForAPartnerBesideATwinThatIsOpenOnlyAtHome`, `TestAFileForAPartnerBesideATwinThatIsAlsoClosedAtHome`.

**Cost.** A twin that has home-only inputs is judged once more when it is read.
