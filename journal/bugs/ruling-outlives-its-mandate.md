# A ruling was saved after its author had lost the mandate

**What.** A ruling waited for a summary's records. Meanwhile a treaty took its author's power. It was saved all the same, with no effect, while its second try got a 403 or made another.

**Found by** a model acting as a tester, in a record of clients' calls.

**Cause.** The mandate was checked before the wait, and the treaty's version was read after it.

**Fix.** The mandate is checked again, under the treaty whose version the ruling states.

**Test.** `store` `TestARulingThatWaitsForRecordsNeedsItsMandateAfterwards`.

**Cost.** None known.
