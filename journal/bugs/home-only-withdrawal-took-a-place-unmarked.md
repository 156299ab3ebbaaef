# A home-only withdrawal took a thing's place away, with no sign

**What.** A model acting as tester saw it on six facts of one load. At home the thing had no position, the partner still showed one, and the thing's other facts were not marked `home_only`.

**Cause.** The mark was given only with a position.

**Fix.** It is given whenever the places with and without home-only reports differ.

**Test.** `api` `TestAPlaceThatIsWithdrawnOnlyAtHomeMarksItsThing`.

**Cost.** None.
