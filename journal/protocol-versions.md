# One version of the protocol for each link

Until 0.4.0 the only version was the gateways' `entente/2`, and each new feature found its own sign of an older partner. Code that was about to send something new could not ask what a member reads, least of all one behind a relay or a drive.

| Where a network could state its version | Outcome |
| --- | --- |
| The gateways' handshake | It reaches only neighbours, and it is a gateway's word. The gateway is one of the middlemen that must not be able to lower it. |
| A field of the watch | 0.4.0 hashes the request as it has decoded it, so a new field fails the attestation. It also reaches only neighbours. |
| A signed statement | It crosses relays and drives as every document does, and cannot be taken back. A middleman can hold it up. |
| The treaty signature | Nobody can hold it up, since the treaty is not in force without it. A network that upgrades under an old treaty has no such signature. |

The last two are used together, and the highest counts. So the word can be late and never falls. That gave the rule for its use: it may choose a form that 0.4.0 reads, and it may not switch a protection off. [Signing end to end](signing-end-to-end.md) says how each protection keeps to that.

The price is that a network cannot go back. One that restores a backup under 0.4.0 is refused by the partners that had heard of its upgrade, since that is just what a downgrade looks like.

## Telling 0.3.0 from 0.4.0

The plan was to refuse 0.3.0 by one test of its watch, as `46fe55e` is. A diff of every call that the two releases offer or make showed no new field and no new call: they send the same bytes.

| Sign | Outcome |
| --- | --- |
| `Shortfalls` in a watch | It tells only 0.2.0, and only when that one is the watcher. Kept, since it is free. |
| A kind of document that only 0.4.0 signs | Each is rare, or stays at home. |
| The last byte of a life, which is a digest of its address since 0.4.0 | Partners do not know the addresses. |
| The basis of a summary | Chosen. A store asks for a summary of no records, and the answer begins with the rule's version. |

My first guess was that only 0.4.0 begins a basis with `rul`, since a comment said that earlier ones were all hash. The real programs of 0.2.0 and 0.3.0 then both linked and exchanged reports, while the test with a mock passed. They give `rul` too, with 4 and 5, so the check is now of the number.

A partner that declines the summary, as an unconfirmed 0.4.0 does, is let through and asked again every 5 s. Refusing it would stop a good partner's imports for as long as it is unconfirmed. An open watch is checked at each bulletin, so it ends when the answer comes.
The question costs one round trip before each store's first watch with a partner on 0.4.0, and nothing with a later one.

With real programs, 0.2.0 and 0.3.0 exchanged no report in either direction, both sides' alarms named the release to upgrade to, and all 1,600 reports crossed once the older side was upgraded.
