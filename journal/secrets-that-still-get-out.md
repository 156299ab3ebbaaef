# What still gets out, and why

A model went through the known issues about secrets and keys. This page says for each whether a fix can exist. Another model has since [refuted three of the proofs](#an-attempt-to-refute-these).

## No fix exists

Each is a pair of histories that give the deciding store the same bytes, and that need opposite answers. Each also says why waiting or refusing breaks another promise.

| Issue | One history | The other | Why waiting does not help |
| --- | --- | --- | --- |
| A retelling of a home-only bulletin that went in a loss | The bulletin was told at home only, after the last backup | It was never told before | A bulletin's name has no date, and home-only reports have no copy abroad. So every first telling would have to be held for ever after a loss, and an issuer's warnings would stop crossing |
| A mention of the id of a home-only report that went in a loss | The id is the lost report's | It is any other 32 hexadecimal digits, such as a ticket's number or the id of a partner's report that has yet to cross | An id has no date or source. Every closure with such a note would be held for ever after a loss |
| A repeat that comes before its home-only original | The original comes after ten minutes | It never comes | The repeat must have crossed by then. See [the options](home-only-derivations.md#two-leaks-that-stay) |
| A try that sat in a paused store | It was refused, and its retry was kept | It was saved, and its other holder lost its disk | To drop it loses a saved report. One id for both tries is possible, and was not built |
| A relay that has not heard of a pause | The origin paused a member during a cut | It did not | A time limit on relaying keeps saved reports from a third network over a healthy link. It was [built, and failed so](keys-and-losses-left-open.md) |
| A former root's retirement or wider rule that only a partner holds, after a loss | The owner signed it before the loss | The thief signed it afterwards | Nothing can be asked, since the stores and the folder are gone. Taking it lets the thief shut out every store, or read a restricted kind. The operator can sign it again |

## A fix exists, and is not built

| Issue | The fix | What stands in its way |
| --- | --- | --- |
| A receipt confirms a guess | Salt the id of a home-only report with a secret of the network, so that no guess can be computed | Every store needs that secret, through restores and rotations, and a retry of a report from before the change must keep its id. Dropping the warning is no fix: the receipt's id also shows the lane, and an honest sender must be told that its closure stays at home |
| A citation by source, boot and number of a lost home-only report | Hold it as a repeat is held | The cited report may be on any thing, and a store can look only through a boot's newest reports. Without an index of them all, a closure that cites an old shareable report would be held |
| A withdrawal of a lost home-only report, on a thing that has shareable records | Hold it until a claim of its source comes | After any loss, every withdrawal of nothing would raise an alarm for ever. It tells partners only that its source had spoken of a thing that they know |
| A relay withholds the retirement of a stolen key | Have the link's inventory name stolen keys | Released partners would take a new note for a revocation or record that they lack, and stall. The note could be the revocation of a reserved name, which they ignore, but that changes the policy version |
| A forker's history counts again once its key is retired | Keep the forked spans in doubt | A verdict knows records by source, and not by span |
| A gateway that is taken over ignores a pause | Have the partner's store prove its own key to home's store | It needs a new step in the link's protocol |
| Any source lends an issuer's weight | List in the treaty who may tell each issuer's bulletins | It needs a new term of the treaty |
| A withdrawn draft comes into force | Have the proposer sign last, and call a withdrawal pending until all have heard it | Released partners count a treaty as complete without that |
| Rival rotations | Commit to the next root beforehand | A thief who takes the folder takes that key too, unless it is kept apart, which is a new ceremony |
| A lying relay bends the order | Relay a round trip that both ends sign | It needs a new message, and released partners would go on trusting the relay |
| A summary leaves out a hazard | Compare each fact's hazards with the records, also under another policy and past an uneven cut | It was not tried |
| Two histories of a log are kept | Keep both histories' hazards | The second would have to be stored at positions that are taken |

## An attempt to refute these

A model that had not written the proofs read them, and three do not stand as written.

- **The mention of an id** can be mended for new reports, by a keyed tag in a home-only id.
- **A former root's retirement** can be mended against a thief of the root key alone, if stores countersign.
- **The try in a paused store** has two histories that differ, and keeping the try at home is a third choice.

It did not refute the other three. It also noted that a withdrawal ends nothing under another id, so linked ids are no reason to let one cross.

None of those three mends is built, so each is an open bug with a test, and not a limit:

| Issue | Its test's name | What the mend needs |
| --- | --- | --- |
| The mention of an id | `citation-of-a-lost-secret-crosses` | A new form of id, and a secret that every store keeps through restores and rotations. With a salt it would also mend `receipt-confirms-a-guess` |
| A former root's retirement | `rotation-after-a-loss-drops-a-retirement` | A new document, by which a store countersigns each retirement and rule, and which released partners would have to keep and hand back |
| The try in a paused store | `two-tries-get-two-lanes` | A way to take a sealed record out of a shareable log, which can have no holes, or else [ballots before the write](bugs/two-tries-get-two-lanes.md) |

One variant of the withdrawal could be told apart, and [is mended](bugs/withdrawal-after-a-loss-names-a-secret-thing.md).
