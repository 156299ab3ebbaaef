# The same doubts on every route

A model acting as tester found facts that were queued in `/v1/fact`, and clear in a bundle, in a GIS or to a follower. Each route had added the doubts by hand.

What a twin holds against a fact is now decided in one function, `Group.doubt`, and applied by one, `answer.Doubt.Raise`. Both see only an `answer.Caution`, which a list's row and a single verdict each give.
Rows once had their own copy of the second step, because they are stored as bits. A single function from a stored
row to an answer was the first idea, and was not built: a bundle has no stored row, and a queue must know the doubts before it reads its rows.
So the guard is a test. `test/doubts` reads through every route under a twin, a home-only twin, a summary, a lost majority and a loss, and fails if the API's description
has a route for readers that it does not know. A webhook is one of its routes.

| Choice | Other options |
| --- | --- |
| A bundle's doubts rest on its store's signature | The twin's receipts could be put in. That proves the closure, but no receipt proves that there is no twin, and a bundle is of one name. |
| The layers filter the chosen fact, and `/v1/things` still chooses among those that pass | Renaming the parameters would have broken saved layers. A search of `/v1/things` for closures must find a closed road that is also flooded; such a row is never `clear` beside a danger. |
| A default export keeps a hazard that home-only reports change | Giving every fact as the partner sees it would show a crew "open" on a road that its own police have closed. |

## Left

A follower's count of repeats still stops at eight. Any change that a repeat makes to what the feed sends lets a system that writes back what it reads wake the feed for ever.
To cap the count in lists too would make them differ from the inputs that a fact pages through. Neither was built.
