# Replicas compare their pictures

**Problem.** Two stores with the same reports and policy once showed different pictures, for good, and nothing noticed. [That cause](bugs/killed-store-kept-a-revoked-all-clear.md) is mended, but a picture is
a cache with many shortcuts, and the next fault would be as silent. The audit only looks at layers that overlap.

| Option | Outcome |
| --- | --- |
| Each store rebuilds every partition now and then | Not built. It costs as much as a merge, and finds nothing that depends on the order of arrival. |
| Compare the status's `picture_digest` | It leaves out home-only reports and places. Half of the test's wrong pictures have a right digest. |
| Add the digest to the fingerprint of records | Partners send that too, so it cannot change, and must not tell of home-only reports. |
| **A call of its own, with a hash of what the verdicts rest on, and one of all that the feed tells** | Chosen. Both are read under one lock from the stored verdicts, so an idle store judges nothing for it. |

A partition that takes writes is seldom judged at the same point in two replicas. Judging all of them for each check would undo the rest that a loaded store takes between sweeps, so eight are, at random.

Two replicas cannot tell which is wrong, and a third may be away or share the fault. A rebuild is always right, so the one that notices goes first, and the peer follows if they still differ.
If both rebuilds differ, the rule or a machine is at fault. The limit of once an hour keeps that from becoming a load.

The files are renamed and not copied, since the disk may be nearly full.
