# A merge that was cut again lacked its last change

**What.** A change from a merge's last seconds was listed only in the next merge, as `unsure`.

**Found by** checking a recorded load of seven stores against the promises.

**Cause.** A merge that has not been closed by the next cut ends at that cut's mark. A partition whose first replica had just died or started has no checkpoint of that moment, so its end was an older one.

**Fix.** The journal's keeper has every partition recorded before it saves such an end. The comparison adds what may have come by the mark and was in a checkpoint by that entry's date, and lists those things as `unsure`.
Taking all that may have come, as a comparison of two times does, would have let an ended merge's list grow while the next backlog came. Ending the merge later would have given it the next cut's changes whenever the link was back by then.

**Test.** `TestAMergeThatIsCutAgainListsItsLastChanges` failed on each of its three seeds.

**Cost.** One more reading of all partitions at such an end.
