# A root's word, when the stores have no history

Two faults had one cause. A store with no documents took a root's word with nothing to weigh it against.

## A rotation through an empty store

A copy of the folder that was behind rotated `--offline`. A store with its history refuses that rotation, but an empty one took it from its folder, and its peers took it from the store. The nodes that the copy did not know were shut out.
`TestARotationInANodesFolderSpreadsOnlyIfItShutsNobodyOut` starts an emptied store, a rolled-back one or a gateway from such a folder, sometimes cut off and restarted. All nine stories with a folder that was behind failed. The rolled-back store and the gateway were new variants.

| Option | Why not, or why |
| --- | --- |
| A rotation counts only once a store has countersigned it | A new network, and one that has lost every disk, has no store with history. Their maps are signed by the new root, so they could never form the majority that would sign. Partners on 0.4.0 would not wait either. |
| Peers refuse it from each other | It was [built before](keys-and-losses-left-open.md), and honest stores differed for good. |
| The node holds the rotation back until it has checked | It would obey a stolen root meanwhile, and could not read the new root's maps. |
| The stores vouch for what was left out | A store that had missed the rotation would vouch for a thief's node. |
| **The node obeys the rotation, but shows it to nobody until it has checked** | No other node's rule changes, and no document is new. |

Only the last was built. The node leaves the rotation out of its exchanges and digests, takes a majority's documents, and puts the rotation through the same door as a published one. If a home store gives it the rotation first, the network has it already.
The file of extents names what is unchecked, since a restart would otherwise take it for history.

**Cost.** A rotation that is spread only through folders reaches other nodes and partners once there is a majority, and not before. A gateway asks one store, so one that meets only an empty store may keep the rotation until it restarts from a mended folder. No store takes it from there.

## A retirement that only a partner holds

After a total loss and a rotation, the owner's retirement from before the loss looked just like a thief's from after. Stores now countersign retirements and sharing rules, in an ordinary statement that a partner on 0.4.0 holds and hands back.
The countersignature is not a condition of counting, which would have changed every network's rules. It is read only when a partner hands back a replaced root's document after a loss of documents.

`TestWhatTheRootSignedBeforeALossComesBackAfterARotation` failed in all six stories. It also showed a leak that nobody had listed: the **thief's** rule came back. The owner had restricted a kind after the folder was copied, and the thief replaced that rule by one that named a partner.
Together the two gave less than the old folder did, so both passed for harmless. Each rule is now weighed against those that it replaces.

Reusing the statement `kept` would have needed no new kind. But that lets a document past any door, so a thief who raced the rotation could have got one to the partners that home had voided.

**What failed.** A model also had stores countersign each other's credentials, so that a key which the old folder did not know could be trusted through one that it did. With all three stores rekeyed, that passed only now and then. A partner that hears of the rotation first voids the newer keys' statements, and so cannot hand them back.
Making those last would have let a thief overdraw the network's budget for good. So it was taken out, with its stories in which all three were rekeyed, and the oldest stores sign instead.

**Cost.** Each batch of retirements or rules adds three statements, and a few more if older stores come late. Whoever has both the former root and a store's key that is not retired, or a former site that still runs, can get a countersignature. That matters only after a loss of documents.

**What no store can tell** (`retirement-that-no-store-signed-is-dropped`). With no countersignature by a key that the folder trusts, the partner hands back a document of the former root, and perhaps credentials of that root. A thief of the root who signed after the loss gives the same bytes, since it can certify stores of its own.
Taking it would let that thief void every crew's token, or read a restricted kind.
