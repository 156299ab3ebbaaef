# A reading with no hazard grows old too

**Problem.** Five days after a feed of outages died, the situation report still gave "0 customers out" as settled. Only attributes with hazards had a default freshness.
A seeded test over eight sorts of attribute failed on all eight: counts, numbers with either cautious end, listed words and booleans were never due. A model reasoned through the options.

| Option | Why not, or why |
| --- | --- |
| Add `fresh_for` to the example treaty | It mends no treaty that is in force, and no attribute that an agency adds. |
| Learn each feed's interval, and raise an alarm when it is missed | A feed that is loaded once has none, and the figure would still be settled. |
| Seven days, as for hazards | A count of outages is worthless long before that. |
| A day for every number | A crew's load limit was promised to stand. |
| **A day for any clear value, except a number whose low end is cautious and which no list gave** | Chosen. |

Nothing in a treaty tells a load limit from a voltage, so a list's number takes the safe default, and the treaty can say `fresh_for = "never"`. The example does so for load limits and capacities.
Totals and the situation report needed no change: they already count an overdue fact apart.

**Cost.** Under a treaty from 0.4.0, a register's load limits and capacities show as overdue a day after its last list, until the treaty is amended. They keep their values, and no thing loses its all-clear for that.
A sensor that posts a number of that sort by itself still never falls due, unless the treaty gives it a `fresh_for`. Attributes with hazards keep their seven days, so a dead feed's "open" shelter is clear for that long.
