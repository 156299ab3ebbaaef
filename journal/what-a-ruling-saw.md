# A ruling says what its author saw

**Problem.** With no `weighed`, a ruling weighed whatever the fact had when a store ran the request. A closure that came between
`entente why` and `entente rule` was overruled unseen. Worse, "open" requests that hung at a paused store ran when it woke, and
replaced the closures that their author had made since.

| Option | Result |
| --- | --- |
| Always require `weighed` | Breaks every program of 0.1.0, and refuses a closure from a source that may not read. |
| Have `entente rule` read the fact just before it rules | The program has then seen the closure, and the person has not. |
| Have `why` remember what it showed, in a file | Wrong on a shared machine, and no help to the API. |
| Expire old requests | A store cannot tell how long a request sat in its socket. |
| Save it, and name only the milder inputs | An "open" would be saved and reopened at once, and a stalled one would still replace its author's later ruling. |
| Require it only where the ruling errs away from caution | Chosen. |

None of the others was built. The mark that `why` prints is the fact's `inputs_digest`, which already existed. It changes with any
new input, so on a busy fact only `weighed` will do, which is what the console sends.

Even a closure is refused if it would replace a ruling that it does not name. A stalled "closed" that undid a later "open" would be
the safe error, but it would be in no queue.

A store can also stall between reading the fact and saving. So it takes its time token before it reads: the ruling is then never
provably later than one that it did not find, so it cannot replace that one.

**Retries.** A ruling names its author's earlier ones, so the same request no longer gives the same record. At first a request was taken for a
retry if the author's last record had the same words and named all that it would, and some replacements passed as harmless. A model acting as a tester
found five ways through that, three of them to a false all-clear. The options then, none of them timed:

| Option | Result |
| --- | --- |
| A request id from the client | Exact, but no program that exists sends one, so the guess would stay for them all. |
| Compare with all the author's records | Finds a replay, and not a late request that was never made elsewhere. |
| Save a request only if it names its author's last word | Chosen. Late and replayed requests are refused alike, with no need to tell them apart. |

That leaves only the question of when to answer 200 and save nothing. With `seen` the mark is the request's identity, so the ruling cites it. Without, the words
must be those of the author's last record, which must still hold. For a ruling with an end that is not enough: the same words 50 minutes into an hour are a renewal,
and a 200 would let the closure lapse ten minutes later. No tester had found that one.

**Showing the result first.** Withdrawing a closure revives an "open" that it had overruled. The console could not foresee that
without a copy of the rule, so the store judges the fact's history with the unsaved records. The same dry run gives the dialog its
refusals and questions, so the page has no vocabulary of its own.

**Showing order.** `why` printed each network's own labels, and with clocks 40 minutes apart a closure seemed to follow the
all-clear that answered it. Giving each input only its lead over the first would have left the others unordered. Each stamp is
instead carried onto the first input's timeline, which is the same on every node. The crossings give only lower bounds, so the
upper one is found by searching the reverse relation.

**A wrong guess.** I took a JSON field tagged `unknown` to collect a bundle's unsigned members. In this version of the library
it collects nothing, and only the test showed that the added field still passed.
