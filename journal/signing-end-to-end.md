# Signing end to end

Four known issues had one cause: a gateway or a relay was believed. Each mend had to work beside release 0.4.0, and to stay on when a middleman pretends that somebody runs it.

## A gateway named the caller

A store served whatever network its gateway named, so a gateway that was taken over read a restricted kind in the name of the partner that is entrusted with it.

| Option | Outcome |
| --- | --- |
| The partner's store signs its request | Not enough. The gateway sees the answer, and can send the same watch again for as long as it likes. |
| Sign, and add a time or a counter | It stops the repeats and not the listening, and needs a clock that the two sides share. |
| TLS from store to store | The gateways rank and pace calls by name, and a handshake costs a round trip on a link of 600 ms. |
| Sign a fresh key with the request, and encrypt the answer to it in frames with tags | A frame is of no use until it is whole, so a slow link looks stalled, and a broken fetch cannot resume at the byte. |
| The same with a stream cipher and no frames | Chosen. Seals and the watch's attestation already prove what matters in an answer. |

It adds 137 bytes to a call, and about 0.6 ms of processor time for both ends together (`BenchmarkCall`, on an overloaded machine; the cost for each byte was lost in the noise). Documents and the time stay outside envelopes, since documents are how a new store's key comes to be known.
One side often hears of the other's upgrade first. It then answers 401, and the caller sends the call again in an envelope, so neither waits for a document.

I did not run the seeded test on the old code, which cannot make the partner's own signed call. Its unsigned half is the old marked test, which showed the leak, and the mutation `no-envelope` fails at its first try.

**What remains** (`gateway-poses-as-an-older-partner`). A store of 0.4.0 signs no request, so the gateway's own request has the bytes of that partner's. The partner must go on linking, so it must be served.

### A gateway hid an upgrade

At first the stores took silence for 0.4.0, so a gateway that dropped the partner's one statement of its upgrade read on for ever. They now want proof of the old release, and not of the new one.

| Option | Outcome |
| --- | --- |
| The basis of a summary, which already tells 0.3.0 from 0.4.0 | It names no nonce, so the gateway could keep an old answer. |
| A mark in the nonce of a reading of the time | It takes bits from the nonce, which must not be foreseen. |
| An exhibit hash of five bytes in that challenge | Chosen. Release 0.4.0 signs any of up to 32 bytes, and a later one only 32 or none. |
| A question for every call | It would leave no window, and add a round trip to each fetch of a partner on 0.4.0. |

An answer admits calls for 20 s from when it was asked for, and an open call renews it. That second part matters: the old code judged a call only as it began, so a watch that the gateway had opened in time outlived even the statement.
The gateway keeps what it had for at most 20 s after the upgrade for new calls, and 65 s for open ones, if it holds the last answer back. It costs each store one reading every 15 s beside a partner on 0.4.0, and nothing beside a later one. Such a partner gets no reports while it cannot tell its own time.

## A relay withheld a retirement

The seeded test has eight stories, and six failed. Four were the listed bug. Two were new: a member that is entrusted with a kind asks for inventories of another scope, and the check for withheld *revocations* skipped that scope.

| Option | Outcome |
| --- | --- |
| Always name stolen keys in the inventory | A reader on 0.4.0 would never again get a point from a network that has had a theft. |
| Name them once every member has upgraded | Alone, it lets the relay switch the check off, by holding back one member's statement or by making none itself. |
| A new scope for new readers | A relay on 0.4.0 refuses it, so the reader needs a fallback, which a lying relay would always choose. |
| Name them once all have upgraded, say so in the inventory, and otherwise require the origin's shared inventory of a time no earlier | Chosen. The shared one names stolen keys in 0.4.0 too, and old relays pass it on. The reader consults no version. |

The new notes are in the life of the revocations, and not in one of their own. A joiner on 0.4.0 passes over such an inventory, where it would keep a note of an unknown life as its oldest goal, and wait for it until it restarts.
While the fallback is in use, a relayed origin that lacks a majority in one partition gives no point in any, since a shared inventory is whole or nothing. A leaver's last list is exempt, as it was for revocations: nobody could sign another.

## A relay bent the order

The order of two networks that had not met was composed from their crossings with the relay. The seeded test steps the relays' clocks while links come and go. On the old code one of its first seeds called a reading 18 s later than one that came after it.

The relay now passes on the challenge and the signed reading, and the composition is gone. The last hop is the old call, so an end on 0.4.0 answers it. That reading names the relay as its asker, so I dropped the check of that name. It proved nothing, since an asker states its own two times anyway. Release 0.4.0 still makes the check, ignores such meetings, and goes on as before.

| Way to find the other end | Outcome |
| --- | --- |
| One neighbour at each try, in turn | A hub has 29, of which one is the other hub: about 15 minutes. |
| Every relay asks all its neighbours | With 30 networks and 11 cut off, about 300 calls a second at a hub, by my estimate. |
| The asker tries all at once. A relay uses the way that last worked, or searches at most every 5 s | Chosen. The first true answer wins, so a relay that dawdles loses to an honest one. |

I also weighed inventories as one-way crossings, and a challenge that travels as a document. Both would pass a relay on 0.4.0. The first needs one-way bounds between networks in the verdict's order, and the second spends the budget of statements on every check. I built neither.
So behind a relay on 0.4.0, two upgraded networks get each other's reports and points, and no order: with real programs, the far side's all-clear was not clear until the relay was upgraded. That cannot be told from a relay that refuses.

Every pair of members now records crossings, linked or not. Thirty networks have 435 pairs in place of about 60, and each pair records one about every 21 hours, which is a new policy version. I have not measured that at scale.

| An idle link from an end of a row of three, with real programs, for 60 s | bit/s |
| --- | --- |
| All on 0.4.0 | 2,370 |
| All upgraded | 2,927 |
| The far end still on 0.4.0 | 3,886 |

## A withheld kind hid a fork

A member from which anything was withheld got no fingerprints. All eight seeded stories failed.

The plan was to give fingerprints of the logs that the reader may have. That does not mend the listed example. Its log is from before the rule, so neither holder may have it, and a forker can bring that about by signing a rule just after it forks. Such logs are no longer relayed either, so their ranges need never become equal.
So they are compared one by one, and fetched once if they differ in any way. A holder reads such a log first, and shows it only if it has no record of a kind that is withheld from the reader. The reader can tell that much already, by the copies that it is given.

My first version took a `View` of the logs in common, and found no fork in them. A view's scope is asked only about origins and lanes, and a sharing rule goes by lives.

**What remained.** Take a log with a record that is withheld from both its holders. To learn that their copies differ, one must first send the other some function of its copy. It cannot know that the other holds that log: a member that only says so sends the same request. Any function by which a holder can test its own copy lets that member test a guess at the withheld record, which the rule forbids.
A fingerprint of only the other records would show a difference, but a proof needs the seal and the block's hashes, which cover the withheld record too. Without a proof, one member's word would take another's all-clears away. Showing single blocks in place of whole logs would tell where in the log the withheld records lie, and a forker would put one in each block.

### Comparing the other records

[A second reader](true-limits.md) pointed out that an alarm needs no proof. So the holder of such a log now lists a fingerprint of its other records, and gives their hashes if that differs.

| Option | Outcome |
| --- | --- |
| A digest of the origin's signature on each seal | True copies may have other seals, from another store or over joined blocks, so it shows no fork. |
| A fingerprint alone | It compares only equal ranges, and these logs are no longer relayed, so a forker would give one member a record more. |
| Hashes, with no ranges: one copy must contain the other | A closure that is replaced by a withheld report looks like a shorter copy. |
| A password-authenticated exchange on the withheld records, and then the blocks | It gives a proof, but lets a stranger test one guess at each run, and a forker need only vary the withheld record too. |
| Hashes and ranges: true copies differ by no more records than positions | Chosen. The ranges are those that inventories name already, less any blocks at either end that are wholly withheld. |

It costs 9 bytes a record, at most once a day for each partition, and only for logs from before a rule that two members hold unevenly. The seeded test has 32 stories, of random blocks and lengths, about half of them forked.
The origin is not convicted, and its all-clears still count: a member that invents hashes sends the same bytes, and could otherwise make any other overdrawn. A fork among the withheld reports alone is not found, and none of that kind is clear at either member.
Nor is one found that hides a report from a member which also holds less of the log. That is a true copy with the report further on, which is plain withholding.
