# A home-only closure was retold abroad under a linked id

**Found by** a model, as tester.

**How it showed.** A home-only closure also shows under an agreed id, and on the road of a segment. A relay wrote those rows back, and a desk passed on the bulletin under the id that it had read. All crossed.

**Cause.** The check read only the records of the id that the report named.

**Fix.** Before it is saved, a telling, an echo that names no original, or a ruling among reports is also checked against the records of every id from which a read of its thing can draw. The rule is the same as for one thing.

**Test.** `TestAHomeOnlyReportIsNotRetoldAbroadUnderALinkedID`.

**Cost.** A batch with such a row takes one more read of its partitions before its write. Under a linked id, a row that is no warning is to be sent again while a linked id's partition does not answer. The time that this takes was not measured.
