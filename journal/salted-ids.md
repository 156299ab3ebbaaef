# Salted ids

**The problem.** An id was a plain hash of a report. A source that could not read sent 200 guesses in one batch, each citing the id that a guess would have, and the one receipt that said "kept at home" gave it the value.
A partner that came by an id could do the same offline. And once a home-only report had gone in a loss, nothing told its id from any other 32 digits, so a mention of it crossed.

**How it failed first.** `TestTheIDOfAHomeOnlyReportLastsAndGivesNothingAway` tells six seeded stories of marked and kept reports, reports of an earlier release, restarts, emptied disks, rotations and restores. On release 0.4.0 it failed, since each new id was the one that the test had computed.

## The key

Every try of a report must get one id, even if the first lies unseen on one replica. So the salt has to follow from the report and a secret.

| The secret | Why not, or why |
| --- | --- |
| None: a random salt, and a look for the first copy | A try that only a minority holds is not found, and repair then brings two ids. |
| The sender's token | It needs no distribution, but a device that is enrolled again retries under another. |
| A private record that the stores agree on | It goes with the disks, and one partition's outage would stop every home-only write. |
| A new document of the root's | Every upgraded network would be unsalted until its operator signed it. |
| A new document of a store's | Two stores that start apart make two, and retries disagree until they meet. |
| **The signature on the network's first map** | Maps never leave the network, and only the root can make the signature. Every folder, node and backup of every release already has it, `recover` refuses to go on without the maps, and no rotation drops it. |

A model chose the last by reasoning, and built no other. Gateways and operators hold the key too. An operator reads everything anyway, and a gateway sees no home-only id.
The key cannot be changed, since ids must last. Whoever steals a node's folder can therefore test guesses, as anyone could before.

## The mark

The study expected a salt alone to end the mention of a lost id. It does not: the mention still crosses, with whatever its sender wrote beside it. So the last six bytes of a salted id are a constant. An earlier entry asked for a keyed tag.
That gains nothing, since forging the mark only keeps the forger's own report at home. With the mark, a mention of an id needs no call to any partition, unless a loss has been declared.
The 80 bits that remain are enough, since nobody without the key can search for a collision. A shareable id has the mark by chance once in 2^48, and a report that cites it then stays at home with a warning.

The picture keeps only a digest of a record's extra, so the mark is in that digest too, and no file of the picture changed.

## A second way to guess

Reading `Thing.keeps` showed another test of a guess, which needs no id. Any source could send a ruling with no mandate, or a repeat of the network `?`. That was kept at home only if a home-only report had its value.
`TestAReceiptTellsASourceNothingOfAHomeOnlyValue` failed in both ways. For a source that may not read, such a report is now kept whatever its value, unless a shareable report has that value.
An empowered ruling is exempt, since a closure by a senior official must cross when it can. Such a source can still learn a listed value, and the threat model says so.

## What it costs

A home-only report takes 16 more bytes in a block, or 17 in a row that had no extra, and 32 in the picture. These are counted from the formats.
Its writer also looks for a copy with no salt, which adds the one call for sums that a batch with an all-clear already makes. Reports that may cross pay nothing.

## What remains

Stored ids cannot change, since rulings name them. So a report of an earlier release can still be guessed (`unsalted-id-can-be-guessed`). If one is lost, and retried before the restore that brings it back, it gets a second id, and the two share one vote.

Three variants of the lost secret are true limits (`retelling-of-a-lost-secret-crosses`). In each, the stores hold the same bytes in a harmless story, in which the report must cross within ten minutes.

| The report | The harmless story |
| --- | --- |
| A telling of a bulletin that no store holds | It was never told before. A bulletin's name has no date, so every first telling would be held for ever after a loss. |
| A citation of a source, boot and number that no store holds | The cited report was shareable and was lost, or has yet to arrive. The sender of a home-only report chooses its boot and number, so they bear no mark. |
| A withdrawal that takes back nothing, on a thing with shareable records | It takes back a shareable all-clear that was lost, and that a partner still shows. |

A repeat is held in such a case, since it carries the original's value, and its original's source can send that again. These three carry only their sender's own words, and holding them would keep closures from partners.

## What went wrong

The block's reader first checked a salt against its record's `HomeOnly`. That is unset when the reader only skims or passes over a record, so a search of a packed home-only block failed.
The fuzz tests showed it once their records had salts, but the package had not been run again after that change. The reader now goes by the record's flags.
