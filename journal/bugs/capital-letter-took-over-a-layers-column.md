# A capital letter took over a layer's column

**What.** One crew wrote `Power`. A GIS query for `power = 'down'` then found none of five shelters.

**Found by** a model that tested the released programs from outside.

**Cause.** Each spelling had its own column, capitals sorted first, and the usual spelling was renamed `power_`.

**Fix.** Spellings share one column, which shows a hazard first. A filter tests the value that the column shows.

**Test.** `TestEveryRouteFindsAHazardHoweverItIsSpelt`.

**Cost.** A column such as `power_` is gone. The other spelling is in `other_facts`.
