# The reproductions and the upgrade, for release 0.5.0

A model ran these on six cores of a crowded machine, whose load was 100 to 300 on 32 cores. Up to ten scripts ran at once, and two of those that compare times. **The last upgrade raised `picture_wrong`.**

## The reproductions

There are 549 scripts of earlier faults, driven from outside. They had not all run since release 0.4.0.

| Commit | Ran | Passed | Left out |
| --- | --- | --- | --- |
| `ef412895` | 549 | 521 | None |
| `5d854c63` | 498, with the eleven copies below in their originals' places | 497 | The eight excepted ones, the 42 that compare times, and the one with 1,100 failed starts |
| `437f103a` | 345, with those copies | 345 | The same 51, and 153 more for lack of time |

These are the 28 that failed on `ef412895`.

| How many | Why | Afterwards |
| --- | --- | --- |
| 1 | **A fault that was new since 0.4.0.** [A partner's heavy twins](bugs/heavy-twins-stopped-lists-and-writes.md#it-came-back-with-guest-layers) took a store past its memory, and stopped its queue and its writes. | It is mended. The script passed four times with little beside it, the last on `437f103a`. Beside seven others it was the one failure on `5d854c63`: memory and writes held, but the queue took over 30 s. |
| 1 | **It runs out of its 400 s.** It loads 200 editions of a list, and each takes longer than the last. | It did so twice. Release 0.4.0 slows in the same way: 60 editions took it 117 s, beside 131 s for `5d854c63`. It is a known issue. With no such limit it passed on `4fd4e215`, in about 510 s. |
| 8 | They were excepted beforehand: a true limit, the crowded fact, one for the next release, and five whose set-up the product has outgrown. | |
| 11 | They lean on something that was rightly changed, or on a race of their own. | Each has a copy, which passed. |
| 4 | They ran out of time or patience beside eight others: the dry run of links, the phone's page behind a proxy, reads on full disks, and the 1,100 failed starts. | Each passed at the next try, with one or two others beside it. The failed starts did so on `0cb7c2f5`. |
| 3 | They start more stores than six shared cores can carry: 69 members, eight counties' backlogs, and one slow store among twelve. | On `4fd4e215` the last two passed on twelve cores. The 69 members failed there too, and passed on eighteen, twice. Their 138 nodes took about 40 GB. |

| A copy | What it changes |
| --- | --- |
| Three on the manual's proxy | The configuration was on another page. It has since gone back. |
| Two that move a site offline | The move needs `--take-over`. One first demands that the plain move is refused, and changes no file. |
| A thief's invented source | Its token is now refused, so the forged report is made on 0.4.0 before an upgrade. |
| A ruling beside a home-only report | It says `"home_only": false`, or it would stay at home. |
| Stalled readers of outlines | Those are in the layer `shapes`. |
| A failed import | Its mapping has `lasting = true`. The original fails on 0.4.0 too. |
| A merge beside a partner that is still cut off | A relay passes on that partner's last import point, so its empty merge stays open for a minute. The copy awaits only the other's. |
| Ids that are linked just before a cut | The original can take the merge of the networks' first meeting for that of the cut. The copy awaits one that ends after the cut. |

The last of those looked like a closure that was missing from a merge's changes. In all four misses that were traced, it was in the next merge, which had yet to be listed.
My first copy waited for the first merge to end, and failed in the same way, since that merge was not yet listed either.
The second copy listed a bridge twice in one merge of 116. Eighty merges with more output did not show it again, so its cause is not known. It is a known issue.

## The upgrade

What each of the five releases stored opened whole (`go test ./test/compat`, on `ef412895`). Both scripts of `go test ./test/open -open` still show their known issues.

[Three networks on 0.4.0](experiments/audit/upgrade_linked.py) were upgraded to `ef412895` one at a time, under writes to 500 linked pairs, by the changelog's steps alone.
After each, links, a relay and drives worked in both directions between every two networks, and so did new links between ids. Fresh all-clears, at home and from partners, were clear as soon as the stores were ready.
A closed segment stayed a hazard, and its road was never found clear. In the end every store had each of the 71,765 saved reports that it may have, once, and all had one picture.

The first run found **one wrong step**. The changelog had an officer list the pairs that are `ambiguous`. Once another network has marked them as parts they are `disputed`, so the second network to upgrade found none. It now says `--awaiting`.

It ran again on `437f103a`, beside up to ten scripts, and every check held, with 66,995 reports. **But one store raised `picture_wrong`,** two minutes after its upgrade, while links were being cut and healed.
In one partition it had other verdicts than a peer on the same records and policy, and it rebuilt that partition. No read was seen to be wrong, and this check did not find which fact differed, or why. [Another found](bugs/pictures-differed-after-an-upgrade.md) that the alarm was false, and mended it.
The script had only printed the alarms. It now fails on that one, and has not run since.

It did not try the table of changed behaviour, a treaty with a `window` of over a week, or a partner on 0.3.0. Those scripts above that meet the table did as it says.
