# Governance is a set of documents, not a log

## The problem

The first design put treaties, revocations and crossings in a control lane of the same signed logs as observations. That is
circular. A block is verified with a store's credential, sent to the replicas that a map names, over a link that a treaty
admits; so none of the three can arrive in a block. They must also reach gateways, which hold no logs, and a partner that
has no link yet. And a log lives on three stores, while every node needs every one of these.

## What was chosen

A grow-only set of signed notes on every node, and a state that is a function of the set. The same bytes serve as a
file in the mail, a TLS certificate's extension, a message and the file on disk. The control lane was never built: it was
ruled out by the argument above, not by a measurement.

| Question | Choice | Why |
| --- | --- | --- |
| Envelope | A C2SP signed note with a JSON body | An outsider can read it and check it with a stock library. A revocation is about 300 bytes, which is more than CBOR would need, but there are few documents |
| What a rotation means with no clock | It lists the old root's documents that stay valid | "Signed before the rotation" cannot be known otherwise, and without it a stolen root would stay good for ever |
| Who signs a treaty | Its members and its parent's | With only its own, a partner could sign a child that names itself alone |
| A draft nobody can refuse | It also dies when all its signers refuse it | The first rule, refusal by a member that has not signed, binds a network for ever if it signs a draft with a mistyped key |
| Rival rotations and maps | The one already held stays | A rule by digest would be free of order, but would let a former root, or a restored backup, displace what nodes have acted on. This proved wrong: see [control-state.md](control-state.md) |
| Tokens | Self-contained, with a cache of verified signatures | Any store can check a token that another minted a moment ago |

## Measurements

One AMD EPYC core of a busy machine (`go test -bench . ./internal/trust ./internal/charter ./internal/placement`).

| What | Time |
| --- | --- |
| Check a token, first time | 57 µs |
| Check it again, among 20,000 | 0.66 µs |
| Add a statement to a state of 10,000 revocations | 0.33 ms |
| Add a revocation to it | 11 ms, as the list is sorted and digested again |
| Add a credential to it | 20 ms, as every document is judged again |
| Plan a map from 50 stores to 100 | 0.87 s |

At 100,000 requests a second, checking every signature would take nearly six cores; the cache takes a fifteenth of one.
Revocations made one at a time cost the square of their number, so a hundred thousand should share documents.

## Who speaks at link-up

The first version had three stores on each side open an exchange at once, in case some were dead. All six then fetched the
same documents. Now the first store goes at once, and the other two compare sums 3 and 6 seconds later. Bytes on a
simulated 600 ms link, from `TestRoundTripsAtLinkUp`:

| New documents a side | Already shared | Six at once | Staggered |
| --- | --- | --- | --- |
| 20 | few | 38,856 | 12,952 |
| 20 | 1,500 | 94,887 | 31,771 |
| 600 | few | 2,169,924 | 731,585 |

The two first stores still overlap, so a document can cross twice.

## A wrong guess

Letting a rotation void the old root's documents looked purely a network's own affair. It was not:
[bugs/rotation-undid-treaty.md](bugs/rotation-undid-treaty.md).
