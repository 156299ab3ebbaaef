# A search missed a closed bridge by its own name

**What.** Two agencies called one bridge by different names. Only the name that the verdict showed was searched, so one agency found only an open bridge of a like name, and its phones offered that one.

**Found by** a model that tested the released programs from outside.

**Cause.** A row kept only the verdict's value.

**Fix.** The row of a `name` also keeps up to 32 other names that witnesses still give, and a search tries each and labels the thing with the one that it found. Such a fact has no cold claims, so that every replica has the same names.

**Test.** `TestAThingIsFoundByEachNameThatAWitnessStillGivesIt`.

**Cost.** The rows of sheets change within the unreleased format 8. A name with thousands of inputs is judged whole.
