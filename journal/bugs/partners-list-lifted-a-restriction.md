# A partner's list lifted a restriction and a limit

**What.** Two networks loaded one list, and only one had a crosswalk. Every edition said restricted, 5 t. After the other's load the bridge was settled as open, 40 t, on a patrol's older word.

**Found by** a model acting as a tester.

**Cause.** [The fix for edited crosswalks](edited-crosswalk-left-a-shelter-open.md) withdrew every value that was no warning, on a thing that the mapping could not name. To withdraw a restriction or a limit is to lift it.

**Fix.** Of such values only the all-clear is withdrawn. The rest stand, and the summary counts them. A thing that this network loaded, and whose going is a hazard, is still closed, and loses them.

**Test.** In `TestNoMishapDropsAClosure`, "a loader that lacks the crosswalk lifts no restriction or limit".

**Cost.** Nothing tells a count of beds from a load limit, so both stay under the old name until their own loader's next list, or `--replace`.
