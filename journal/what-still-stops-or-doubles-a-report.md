# What still stops, doubles or opens

A model weighed each of these on paper. None of the remedies was built. Each has a test in the README's known issues.

| Issue | Why it is open |
| --- | --- |
| `limits-last-a-lifetime` | Bytes and boots are a real disk and real memory, and nothing held may be dropped. Budgets cannot renew with time, since no check of a document reads a clock: they need documents that replace others, which is a new format. Forgetting old eras would only move the limit to the budget of statements, and would let a partner stamp eras without bound. The [churn](bugs/two-stores-found-eras-in-turn.md) that spent eras fastest is mended. |
| `leavers-last-reports` | It needs a link that stays open one way for a network that is no member. A drive carries them. |
| `joiner-lacks-a-dropped-members-reports` | A network's records go only to those with whom it signed. Both cannot hold, and [that one was kept](going-on-without-a-member.md). |
| `two-tries-get-two-lanes` | Two stores would have to agree on a lane before either writes, which is a consensus for each report. |
| `stored-retry-queues-a-fact` | The picture holds the same claims as for [a renumbered device's closure](retries-keep-their-stamp.md). |
| `new-treaty-wakes-an-all-clear` | A ruling does not say under which treaty it was made, unless a mandate has shrunk. Rulings would have to state it after a mandate has grown too, and those already made by the newly empowered would be queued again. |
