# Lost zeros went unnoticed behind a crosswalk

**What.** A spreadsheet saved the id 007 as 7, in the list or in the crosswalk. The closure landed on an invented thing, and the real one stayed settled open.

**Found by** a model acting as a tester, with `entente import`.

**Cause.** The check compared the names of things, and a crosswalk's name has no id in it.

**Fix.** A new thing is also compared with the crosswalk's ids, both without their zeros.

**Test.** `TestLostZerosAreNoticedBehindACrosswalk`.

**Cost.** A list that truly has 7, and lacks the 007 of its crosswalk, needs `--replace` once.
