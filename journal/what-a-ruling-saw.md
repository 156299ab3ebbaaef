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

**Retries.** A ruling names its author's earlier ones, so the same request no longer gives the same record. It is taken for a
retry if the author's last record has the same words and names all that it would, and the request does not show that record
to have been seen.

**Showing the result first.** Withdrawing a closure revives an "open" that it had overruled. The console could not foresee that
without a copy of the rule, so the store judges the fact's history with the unsaved records. The same dry run gives the dialog its
refusals and questions, so the page has no vocabulary of its own.

**Showing order.** `why` printed each network's own labels, and with clocks 40 minutes apart a closure seemed to follow the
all-clear that answered it. Giving each input only its lead over the first would have left the others unordered. Each stamp is
instead carried onto the first input's timeline, which is the same on every node. The crossings give only lower bounds, so the
upper one is found by searching the reverse relation.

**A wrong guess.** I took a JSON field tagged `unknown` to collect a bundle's unsigned members. In this version of the library
it collects nothing, and only the test showed that the added field still passed.
