# A closure that cited a shareable report never crossed

**What.** A crew closed a bridge, citing the police's shareable report on a road by source, boot and number. The police had a home-only report on the bridge. The closure was kept at home.

**Found by** a model acting as a tester, in a record of clients' calls.

**Cause.** A report that the thing lacked was taken not to have arrived, and so to be like all that its source had said on the fact. A citation can be of any thing.

**Fix.** That guess is made only for `repeats`. A citation is looked up among the home-only reports of every partition, as before.

**Test.** `api` `TestCitingAHomeOnlyReportOfAnotherThing`.

**Cost.** A citation that comes before its home-only report now always crosses, as part of `early-repeat-of-a-secret-crosses`. A repeat that names a report of another thing can still be kept.
