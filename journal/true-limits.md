# Which limits are true

Twenty known issues were classed as unavoidable. A model that had written none of their proofs tried to refute each, clause by clause, by reading the issue, its test, its proof and the code. It built no remedy, so each one below is only reasoned.

A clause **stands** if a harmless story gives the deciding node the same bytes, and refusing or queueing both stories would break a promise. It **falls** if something in reach tells the two apart, or if the cautious answer breaks no promise.
Eleven issues stood whole, three fell whole, and six fell in part. What stood is in [the guarantees](../docs/guarantees.md#what-no-system-can-avoid), and what fell is in `test/known`.

## Stood whole

| Limit | Proof | What was tried against it |
| --- | --- | --- |
| `absent-store-holds-a-revocation` | One holder is rolled back and the other is away. The stores that answer hold the bytes of a restart beside a dead store, in which P5 says that tokens work. | To confirm a revocation only on all stores would forbid revoking beside a dead one. To refuse home-only reads while `unconfirmed` would stop them after any restart beside a dead store, which breaks P5. A gateway or a node's folder that remembers is already used. |
| `stale-reads-outlive-a-revocation` | The revocation comes after the cut, so the store holds the same bytes with it and without. P5 gives an honest reader a stale answer. | Tokens that expire only bound the leak, and end every honest reader's stale reads in a long cut. |
| `former-site-out-of-reach` | It has the keys, documents and logs of the real network in a cut, which must save. Whatever says otherwise was signed later, and is out of reach. So it is for a partner whose nodes that met the second site are all away. | A lease from outside breaks P5. A partner could save its sighting on a majority, but the gateway can die first, and the second site saves regardless. To hold import points whenever a gateway is away would let one dead machine stop every merge from ending. |
| `rival-rotations` | Both bear the same key's signature, and each partner hears a different one first. | To trust neither, or to let the lowest id win, gives the thief of any former root a way to stop or take the network at any later time. To let the recovery key decide does help against a thief of the root alone. But a lost recovery key could then overrule its own replacement, which the runbook promises it cannot, and the limit returns for that key. |
| `retirement-that-no-store-signed-is-dropped` | A thief of the former root can sign the same document after the loss, and certify stores to countersign it. | A partner's word on when it got the document would let a partner and that thief shut out every store, against P7. Refusing is already the cautious answer. The refusal is only logged, though, and an alarm would help the operator to sign again. |
| `pauses-leak` | A relay that is cut off from the origin sees silence whether or not there is a pause. P2 has it pass reports on in the harmless story. | A time limit on relaying [was built](keys-and-losses-left-open.md), and kept saved reports from a healthy link. The paused member cannot be relied on to say so. |
| `withdrawn-draft-comes-into-force` | The last signer holds the same signatures whether or not one was withdrawn in the cut. | If the proposer signs last, the others are bound while out of reach instead. A round of confirmations binds each member at its confirmation. To let a withdrawal undo a complete treaty lets one member change it alone, against P7. |
| `undated-request-undoes-a-later-one` | A request that a proxy held has the bytes of a new one that means to go back. | Every such request replaces something, so to refuse the doubtful ones refuses all, and breaks each script that follows the released manual. To remember bodies would refuse an honest return to an earlier value. |
| `held-report-looks-newer` | With no reading, or with a fast clock that hides the wait, it has the bytes of a prompt report under that token. | The boot's earlier readings could show the clock's offset, but a plain clock may be set, and a steady one may stand still, so a prompt twin remains. To give no lower bound without readings takes the order from every sender that follows the manual, and a fast clock would still pass. |
| `anyone-borrows-an-issuers-weight` | An invented bulletin has the name, value, teller and stamp of a true one. Its warning must count, or a true closure that only a passer-by has heard would lose. An all-clear must be able to end the issuer's warning, or only a ruling ever could. | A list of who may tell each issuer's bulletins leaves the same story for those on it, and drops a true warning from anybody else. The model expected to refute the case of a junior who ends a warning that a senior told, since the classes are in the records. A trial showed that the rule already keeps that closure, and queues it. Only a teller of as high a class ends it. |
| `ids-pass-on` | Two things that swap ids give the file of one that opens as the other closes. | Other columns may change too, so none is a proof. To queue each reopening would queue a list that nobody contradicts, and no such list could ever lift a closure. It had no test, and now has one. |

## Fell whole

| Issue | The proof | Why it falls |
| --- | --- | --- |
| `two-tries-get-two-lanes` | The first try came before anything was secret, so it is an early repeat. | By the time that it is written, the network holds the secret and the kept retry. That the shareable log can have no holes is a property of this design. An unpaused try would have crossed too, but that is another story, with other bytes. |
| `reset-clock-keeps-an-old-place` | A new place under a reset clock has the bytes of an old place that is sent late, and a place has no queue. | The bytes are the same, but only one answer was weighed against the other. A third is to keep both places while the numbers and the dates disagree. In the harmless story a hazard is then also shown where it once was, which breaks no promise. [That was built](places.md#a-sensors-clock-is-set-back). |
| `withheld-kind-hides-a-fork` | Any function by which a holder can test its copy lets a stranger test a guess, and a difference without a proof must not take all-clears away. | A fingerprint of the other records shows a difference and tells nothing, as the proof admits. An alarm needs no proof. And a digest of the origin's signature on a seal can be tested by a holder of that seal, but not by a guesser, who cannot sign. |

## Fell in part

### Renumbering

**Stands.** "Closed" as 1, and then "open" as 900 under one token, is also every honest offline reopening. The same number and value under the same token is a retry, which P3 counts once. A gap in the numbers says nothing, since they may skip.

**Falls** (`quick-restart-drops-a-closure`). Under a token that is newer than a ruling, the closure reopens it after three minutes, but not after half a minute. The stamps are exact enough, and only the rounding to a grain hides the order.
A steady device's closure that arrives 15 s after its higher-numbered all-clear holds, and one that arrives 5 s after does not. Each has a harmless twin, but if queueing breaks no promise at 15 s, it breaks none at 5. Both thresholds are trade-offs against a longer queue. [Both have since gone](devices.md#quick-restarts).

### Clocks

**Stands** (`frozen-stores-lose-time`). Stores that froze together, and whose wall clocks nobody has set, hold the bytes of stores for which no time passed. A device's readings may disagree, but any one source could then make a network's all-clears overdue.
To trust no time since the last crossing would leave nothing clear in a cut, when P5 matters most. P7 states this condition.

**Falls** (`faulty-clock-bends-an-era`). One faulty clock of three is within P7's condition, and no proof was given for it. The timeline's README states a bound on the error, and what has a known bound can be added to the stamps. [It now is](covering-healthy-clocks.md).

### Early repeats

**Stands** (`repeat-crosses-before-its-original`). If the original never comes, P2 has the repeat cross within ten minutes of a healthy link. If it comes later, the first ten minutes are the same. To refuse the repeat loses a radioed closure.

**Falls** (`early-repeat-of-a-secret-crosses`). The proof covers only an original that comes after the crossing. In a cut of 36 hours, the network can know for a day that the repeat tells a secret, and still send it. A repeat of a missing home report could be held, as it is after a loss, until the link is up. The old test's original comes at once, so it shows this clause.

### Lost secrets

**Stands** (`retelling-of-a-lost-secret-crosses`). A bulletin that no store holds may never have been told, and a cited number may be that of a shareable report which is lost or late. To hold either keeps a true closure from partners, against P2. To send a citing report without its citation would change its content, and leave its sender's words.

**Falls** (`withdrawal-of-a-lost-secret-crosses`). The harmless story was a withdrawal of a lost all-clear that a partner still shows. But that partner hands the all-clear back over the link by which the withdrawal would cross, and the withdrawal could be released then. If nobody holds one, it ends nothing abroad. The stores already hold a withdrawal on a thing with no shareable record.

### A gateway beside an older partner

**Stands** (`gateway-poses-as-an-older-partner`). Release 0.4.0 signs no call and opens no envelope, so the gateway's request has the partner's bytes, and P2 has it served.

**Falls** (`gateway-hides-an-upgrade`). The proof takes the partner's statement for the only sign of its upgrade. But a store of 0.4.0 signs a reading of the time over the asker's nonce. A mark in that nonce would let an upgraded store refuse to answer in the old way, and the gateway cannot alter the nonce.
The stores could then serve unsigned calls only while such answers keep coming, as they do from a true 0.4.0 on a healthy link. One test bears both marks, since the stores today see the same in both stories.

### Other sites' tokens

**Stands** (`token-from-before-a-loss-works`). A token from between the last backup and a loss has the bytes of the network's own whose serial was lost, and to refuse it shuts out crews in the disaster. A store that reaches no replica of the enrolment cannot look, and P5 has it take reports.
A hand-over is the operator's word that the site's enrolments are the network's. A token with no serial, for a name and level that the network did enrol, looks like the true one.

**Falls** (`other-sites-token-goes-unchecked`). The old test's token is issued before the backup, which would have had its serial. So the test did not show the story of its proof. A store's token with no serial, for a name that was never enrolled, can be looked up too.
`Roster.Vouch` also skips the look for a token from under the present addresses, so a copy in a closed test room that keeps them issues tokens that work. No issue had listed that. These last two were read in the code, and not run.

### Clones

**Fell later** (`rebooted-clone-shares-a-witness`), since a restored disk can bear to be queued; see [guesses and clones](guesses-and-clones.md#reboots-and-reports-on-their-way). The proof was this. A clone with the same hardware ids that reboots after the other's closure has the files, the ids and the new boot of one device whose disk was restored.
That witness's provably later report must end its own closure, by the rule's first promise.

**Fell** (`running-clone-shares-a-witness`). Within one boot the numbers tell the two apart; see [guesses and clones](guesses-and-clones.md).
The first proof also claimed the story in which only the original reboots, as the twin of a crew with two devices. A second model refuted that: one folder's boots can be related by name, and two of them cannot run at once.

## What the faulty proofs had in common

Several showed that the extreme story has a harmless twin, and then claimed the milder ones with it: an original after ten minutes for one after a second, a token from after the backup for one from before it. Two tests showed only such a milder story, so each of those limits has a new test.

The three about home-only reports have since been mended in part. What is left of `early-repeat-of-a-secret-crosses` and `two-tries-get-two-lanes` has [new proofs](a-last-look-before-the-write.md#what-stands).

## The new proofs

The mends left new proofs about clones, early repeats, written tries and tokens. A model that had written none of them tried to refute each, by reading. It ran no story and built no remedy. The core of three stands, and each had claimed too much.

| Limit | What stands | What falls |
| --- | --- | --- |
| A clone that reboots | The original has made no report since the clone's boot began. That is a restored disk, byte for byte. | The original goes on reporting other facts. Two boots of one device then overlap, which no restored disk can show. The check already knows that sign, but seeks it only on one fact. A register of boots was rejected for its cost, which is no proof. This is `rebooted-clone-is-seen-only-on-one-fact`. |
| Other clones | Nothing was proved. | The guarantee said that their first common fact parts them. [Three races](guesses-and-clones.md#a-running-clone) say otherwise, and had no file. The stores are sent all that they need in each. They have [since been mended](guesses-and-clones.md#a-memory-as-safe-as-the-logs). |
| An early repeat | It must be saved as shareable, and what has crossed cannot be recalled. | The proof weighs only what the receipt could say. The stores could give the same receipt, and withhold the repeat at the link once its original proves home-only. Neither harmless story would pay, and nothing would be overwritten. P2 would need an exception, for the very report that should not cross. It has one of that shape already, since a sharing rule withholds reports that were saved before it. This is `early-repeat-crosses-after-its-original`. |
| A written try | Only what stands for an early repeat. | Its twin is not harmless. That try gives the same secret away, and is an early repeat whose original came before it crossed. A try that one replica holds must first reach a majority, in which some store has the secret. The only receipt that its sender has says that it stays at home. This is the same issue. |
| A token after a loss | It is from between the backup and the loss, under addresses that the network may then have had. | Its serial names addresses that the network had left before the backup. The network's own token of those would be in the backup. `Roster.Vouch` asks about the loss before it looks at the addresses. The limit's test tells just this story, and should use a copy at the same addresses. This is `other-sites-token-could-be-told-apart`. |
| A token with no serial | The network enrolled that name and level under an earlier release. | It first enrolled them when every token had a serial, as the enrolment's stamp shows. This is the same issue. |
| A token at a store with no majority | The replica that is left may never have had the serial, and P5 has the store take reports. | A majority is in reach, but the look takes over two seconds. To wait longer breaks no promise. This is the same issue. |

A hand-over stands, as the operator's word. What fell of the tokens has [since been mended](other-sites-tokens.md#three-more-that-could-be-told-apart).
