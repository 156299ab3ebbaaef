# Reports and points that still wait

A model built the first three remedies in a scratch copy and ran the tests named. None was kept.

| Known issue | What was built | What happened |
| --- | --- | --- |
| `limits-last-a-lifetime` | A full account opens again for half of each minute | The honest partner's reports crossed. So did everyone's, past each limit (`TestAnOriginWaitsAtEachLimitOfItsAccount`). Nothing held may be dropped, so any limit that lapses lets a partner fill the disk. Budgets of documents were not tried |
| `joiner-lacks-a-dropped-members-reports` | A dropped member's records are relayed like any others | The joiner got them. So did a leaver's new partner, with whom their origin never signed (`TestALeaversNewPartnerGetsNothingOfThoseWhoStayed`, `TestGoingOnWithoutASilentMember`) |
| `relayed-points-stop-together` | For a partition with no majority, the origin's inventory lists a span that nobody can hold | The other partitions' points went on, in that issue's test; no other was run. It gives a span a new meaning on links, and came too late to be tested with `46fe55e`. By reading, that span would stay a partition's oldest goal for good, so importers must learn to skip it. It [has since been finished](bugs/relayed-points-stopped-together.md) |
