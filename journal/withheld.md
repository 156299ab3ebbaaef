# A fact that partners have less cautiously is queued at home

**Problem.** A crew's "open" crossed, and its later closure was home-only. The partner showed the bridge clear for good, and nothing at home said so. The same followed a home-only ruling,
which takes back its author's all-clear and leaves the crew's. The partner cannot be told without giving the secret away, and [a store must not speak for a source](bugs/store-spoke-in-a-sources-name.md).
So a person at home must choose, and the queue is how a person is asked.

## When

| Option | Outcome |
| --- | --- |
| Whenever the two verdicts differ | Not built. A home-only all-clear leaves the partner the more cautious, which harms nobody. |
| Also when the partner has no value | Not built. Every secret shelter that is full would be queued, and a partner that knows of no such place is not misled. |
| **When the value at home is the more cautious, and the other does not agree with it** | Chosen. It covers limits and depths as well as closures, and a home-only withdrawal of an all-clear. |

The rule itself never sees which claims are home-only, so the picture asks it twice. Digests, summaries and shareable views were already made from the second answer, which is why the reason cannot reach them.
One path was not: a shareable evidence bundle was judged under the overlaps of home-only lists. It now is not.

## How it ends

| An acknowledgement is | Outcome |
| --- | --- |
| Any home-only ruling | Not built. A store keeps a ruling at home unasked, so its author has chosen nothing. Both stories of rulings would have stayed silent. It also needs a mandate, which may be the partner's, and pins the value. |
| A note in the private lane | Not built. The picture does not read that lane, so lists, the feed and webhooks would each need a second source. |
| A home-only repeat | Not built. It would replace its author's other repeats, and `held-back release` sends such repeats abroad. |
| **A home-only withdrawal of no ruling, by a witness of its own** | Chosen. The rule already gives that no effect, and no format changes. |

What it covers matters more. Tied to the two values, it would hide next month's closure. Tied to all the inputs, it would lapse whenever anybody reported. So its witness is a hash of the leading claim and the value abroad.
Naming only that claim's *source* cannot work: once "open" and a second closure have superseded it, no trace shows that there were two. The price is that a source which restates its closure queues the fact again.

It is no input. Otherwise a fact would stay marked home-only for good, and so would every later ruling's reason.

`TestAFactIsWithheldWhileAPartnerIsLessCautiousAndNobodyHasAcknowledgedIt` compares 600 random histories with a picture that was never given the home-only records.
