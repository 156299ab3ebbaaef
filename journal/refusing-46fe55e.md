# Refusing partners on 46fe55e

A partner on `46fe55e` can show a closure as open, and serving it cost special paths in the watch and in the charter. It is now refused, and `1d8e3fed` is not. Their gateways send the same bytes, and both say `entente/2`.

| Way to tell them apart | Outcome |
| --- | --- |
| Raise the link protocol | `1d8e3fed` speaks only `entente/2`, so it would be refused too. |
| The statement `reads-marks` | It says that a network once ran the later release, not that it does now, and it takes a link to arrive. |
| `Digests` in a watch's request, and the digest in its answer | Chosen. Every watch of `1d8e3fed` has both, so each direction is judged afresh, and an upgrade mends the link by itself. |

So the field stays on the wire: without it a `1d8e3fed` store sends no digest, and would look like the older one. Documents still cross, so that revocations and treaties are not held up.

The refusal is a status of its own, 426, which the gateway sees as it passes. That is how `link test` says `wrong version`. The older release prints the refusal's text in its own `import_stalled`.

Removed: pushing documents to a watcher that asks for no digest, taking them before every bulletin from a store that gives none, and keeping a waiting map's roster at home.
The field `Most` of an exchange of documents looked like more of the same, and is not: it keeps documents moving on a thin link that breaks.

With real processes, chains of three networks (new, old, new and old, new, old) exchanged closures, withdrawals, bulletins, doubts and revocations live, after a cut, after a new map and by drive. Counts were equal, and the
only difference was that `1d8e3fed` queues a fact with a doubt, and does not show the doubt's value.
