# Control state is a function of the documents held

This follows [documents-not-logs.md](documents-not-logs.md), whose row on rival rotations it overturns. The models are in
`experiments/control` (`go test -v ./control`, a few minutes).

## The problem

Release 0.1.0 kept a union of signed documents, but let each store decide some things by what had reached it first. Experiments
on real stores, with a partner that has real keys, showed what that costs:

| Experiment | Result in 0.1.0 | Now asserted by |
| --- | --- | --- |
| Two rival rotations of 819 bytes, sent to two of six stores | Every status gave 503, and a restart did not help | `TestRivalRotationsSplitNothing` |
| Two documents, with room in the partner's budget for one | The same, and a pause did not help | `TestAPartnerAtTheEdgeOfABudgetSplitsNothing` |
| A partner that post-dates again and again | Home spent its own lifetime budget on the proofs, and could not relate even its own eras | `TestHomeWorksWithAPartnerAtEveryLimit` |
| A pause signed from a folder that had missed two edits | Acknowledged, and did nothing | `TestAPauseFromAStaleFolderStillPauses` |
| Two enrolments of one name at once | The name could be burnt for good | `TestOfTwoRacingEnrolmentsExactlyOneStands` |
| A key retired from an offline root | A revoked source counted again | `TestAnOfflineRootUndoesNoRevocation` |

The obvious cure is to put these decisions in order. Three ways to do that were tried first.

## Raft, Paxos and numbered documents

All three assume that a disk remembers. Ours may be wiped, or rolled back without knowing it.

**Raft** (`raft_test.go`, on go.etcd.io/raft/v3 3.7.0, three nodes):

| Fault | Result |
| --- | --- |
| A follower is wiped | It panics at the first heartbeat |
| The same, with the heartbeat's commit index clamped | After 100 entries and 1,000 heartbeats it had applied none: the leader believes that it has the start |
| A follower is rolled back while the leader is away | The other two elect a leader, and the acknowledged revocation is gone from both. Nothing panics |
| The leader dies just after acknowledging | The remaining majority does not know that the entry is committed, and answers no read until an election |

**Single-decree Paxos**, for a name or a code, with every state of one partition visited (`claim.go`, `store.go`). It is safe on sound
disks, and with a wiped one. It decides twice after a rollback, unless no store may ever be down. It also decides twice when a promise outlasts a refill, and when a
replica that is still copying gives one.

**Numbered documents**, keeping the lowest numbers within the budget (`union.go`, 1,000 random histories each):

| Variant | Flaw |
| --- | --- |
| A store numbers from 1 in each life | An honest restart displaces a revocation |
| A budget for each life | No bound |
| A root restored from a backup reuses numbers | Stores split |
| Documents of unequal size | A small one fits where a large one was dropped, so order still matters |
| A partner sends low numbers late | It takes back its signature of a treaty |

So the union stays, and each clash is made visible. For names, "look, write, look again, and withdraw on seeing a rival" has no state with two winners or a burnt
name, on sound disks or with a wipe. A rollback can grant twice, as with Paxos, but both grants then show.

## Breaking the first mend

The first mend passed all of those histories. In it, a store signs a *vouch* for the first rotation that it sees, and an overdrawn partner's lowest ids are
kept, with one more as proof. It had met no lost disk. Before building it, `faults.go` ran it through ten stories of 1,000 seeds each, beside another design that came
from reading the code.

In that one, the **door**, budgets and rivals are checked once, where a document enters the network. Stores keep all that they pass each other. Holding a rotation *is* the vouch.

Either design can also *gather* a majority's documents before it judges a rotation, and *reread* its own file at a start.

| Story | Signed vouches | With both | Door | Door with both |
| --- | --- | --- | --- | --- |
| The old root's thief offers a rival to a wiped store | undone | | undone | |
| The same, to a rolled-back store | undone | | undone | |
| The same, while the only other holder is away | undone | undone | undone | undone |
| An offline root retires the key that vouched | | | | |
| Every store restarts with a retirement in its node's folder | undone | | undone | |
| A treaty raises the budget of an overdrawn partner | undone | undone | | |
| A flood, at stores that are cut off from each other | | | over twice the budget | over twice the budget |
| Rivals go to two networks | apart | apart | apart | apart |

*Undone* means that something in force at every store no longer is.

- Signed vouches were worse than 0.1.0 with one wiped disk: a thief of a root that was replaced years ago could become the partner everywhere. Gathering mends that.
- Keeping the lowest ids drops revocations that were in force. That is hidden while the partner is overdrawn, and shows when a treaty raises the budget. It would also drop credentials under held seals.
- I expected that retiring the vouching store's key would break signed vouches. It did not: the others vouch again when gossip brings the rotation round.
- Signed vouches need a new kind of document, which 0.1.0's stores and evidence bundles lack for the rotations that they hold.

**Chosen: the door, with both.** Its price is the seventh row: stores that cannot reach each other may each admit a budget's worth. A second ceiling at home would
bound that, but a store would then refuse its peer's documents, and the refused batch would stand in front of home's own pauses. The third row is the limit that
saved reports have too. The last cannot be mended without letting one member choose another's view of a third, so it raises an alarm.

For home's own root, the first rotation still stays. With the lowest counting, a thief of a former root could pass for a store with one node that had lost its
documents, and through it take all the others.

## What building it showed

- **The door also keeps evidence.** A credential that a rotation leaves out stays held, and its key counts as stolen. The door refuses new ones, so a former root gains nothing.
  Treaties, signatures and retirements last in the same way. A second credential could also void a seal, by calling its key a gateway's; seals now verify under any.
- **A refused document blocked all behind it.** An exchange sends the first 64 KiB that the other lacks. Given different floods by a third network, two members sent each other the same refused
  batch for ever, and a revocation had not crossed after two minutes. A store now counts what it has declined among its tags. Taking that out fails
  `TestWhatAThirdNetworkGaveEachOfTwoHoldsUpNothingBetweenThem`.
- **Signatures do not show a shortened file.** Cut at a document's end, it is a valid file. So its length and hash are kept beside it, with a flag that outlives a second restart, since the first one rewrites the file whole.
- **A pause must be ahead of the records.** Sharing it was not enough: behind 720 KB of other documents on a 600 ms link, all 50 reports had been relayed before it came.
  An exporter now hands its pauses to each partner before it sends anything more.
- **Two of the first tests passed with their mend taken out,** that one and the one for a store back from a cut. Both were made harder until they failed without it.

## A revoked source that only reported home-only

| Option | Why not, or why |
| --- | --- |
| Send a hash of the name | Names such as `crew-7` are guessed at once, and a slow hash would have to be run for every source held |
| Keep the revocation at home | Home's verdicts would change under one policy version, or its version would differ from its partners' for good |
| **Keep the name at home, and revoke a random alias in the open** | Chosen. Versions agree, and partners learn only that some source was revoked |

A write may be on its way when the look for shareable reports is made. So every store goes on looking, and sends the name if one appears. These were weighed by argument, not measured.

## Accounts

An account is kept by each store, not agreed among them, since it only delays imports and no answer rests on it. Its meter reads each block's list of sessions once, and otherwise
only lists the blocks, once a second while they change. The limit on bytes is a share of the disk, since no fixed number protects a small disk and suits a large one. The operator sets it, and not the
treaty: whose disk it is decides.
