# A phone that was enrolled again mixed up its crews

**What.** The former crew's reports were listed as the new one's, and a form that was left open was sent in the new name. The phone did not say that it was not ready, and could not enrol while its first store was down.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Reports did not name their author. Readiness was shown only on a phone with no reports, enrolling forgot the treaty's values, and it called one store.

**Fix.** A report of an earlier name has `former`. An open page stops when the name changes. Readiness is always shown, the values are kept, and enrolling uses every known store.

**Test.** `TestACrewsSlipsSendNothingWrongAndLoseNothing` and `TestAPhoneShowsOnlyWhatItsTokenMayReadAndOutlivesItsStore`.

**Cost.** The phone does not know whether the former name was revoked, so it says only that the report would then not count.
