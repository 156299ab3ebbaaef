# A kind's layer gave no warning of an empty filter

**What.** `status=closed,flooded`, a misspelt word or a swapped box gave an empty page with no warning.

**Found by** a model that tested the released programs from outside.

**Cause.** The table of a kind was the one list that made no warnings.

**Fix.** It warns of each value, word or box that no fact passes.

**Test.** `TestEveryRouteFindsAHazardHoweverItIsSpelt`.

**Cost.** An empty first page, or one with a box, takes a second scan.
