# Upgrades with no stop

Up to 0.4.0 every upgrade stopped all of a network's nodes, for three reasons. A node spoke one version of the calls. The first start raised the directory's format. And the rule was a constant, so that one store on another rule made every store refuse the status.
[The developer's page](../docs/cluster-versions.md) describes what replaced that. All times here were taken on a busy machine.

## Who decides the version

| Option | Outcome |
| --- | --- |
| The lowest that any node serves, as in etcd | It rises by itself with the last restart, so nobody can watch the new program and go back. A node that is down makes it ambiguous. |
| The treaty names the rule | Both networks switch together, but a mend waits for the slowest of thirty members. |
| The root signs a raise, as CockroachDB's operator does | Chosen. It is a document like any other, so it is in backups and in the record of the past. |

The document was first meant to stay at home. But a bundle of evidence is judged again from its shared documents, and would then have had the old rule. So it crosses links.

Serving 0.4.0's stores was ruled out, as it would have kept mirrors and rule 6 alive. With real programs, three stores of 0.4.0 were stopped and started with this one: 50 all-clears stayed clear at every store, and a partner on 0.4.0 went on exchanging reports.
While this was built, 0.4.0 and the unreleased program turned out to share the path `/4/`, and so would have answered each other. It is now `/5/`, for good.

## The fence

A prototype had shown that a document alone fences nothing: 0.4.0 ignored it. It works here because 0.5.0 already knows the kind, and refuses a higher number before it rewrites its file of documents. No format of the directory has to rise.

An old program on an empty disk has no such document. The first plan had callers state what they serve. That stops the old node's calls, but its peers would still call it, and count its receipts. So a call also states the version in force, and the old program refuses that.
A header could not carry it, since calls on a trunk have none. It goes in the mark that rehearsals use, and a trunk is opened anew when that changes. Version 5 sends no mark, so today it costs nothing.

The first run with real programs found that the fence refused every call that a gateway forwards, whose path begins otherwise.

## Judging a new rule beforehand

A raise reaches all replicas at once, so none can answer while the others judge. The trial had 100,000 facts of ten claims each, of which the new rule changed one in a hundred. These are processor seconds, in three alternating runs.

| Option | Judging before the raise | At the raise |
| --- | --- | --- |
| Judge everything at the raise | 0.95 to 1.09 | 0.97 to 1.17 |
| A second set of verdicts, swapped in | Not built | Not built |
| Mark the rows that would change, and find them by walking the layers | 1.69 to 1.83 | 0.62 to 0.67 |
| The same, and find them in the verdict runs (chosen) | 1.60 to 1.69 | 0.034 to 0.13 |

A second set has its own count of changes, so the feed and its alerts would have had to start again at the raise. Marks need one spare bit, survive a restart, and send each change down the usual path.
My guess that walking the keys would be cheap, as it is for a crossing, was wrong: merging the layers was 60% of the work.
The price is that judging costs 1.7 times as much between a store's upgrade and the raise. Things with links or twins are judged by another path, and still wait for the raise.

## Readiness

The prototype's `/readyz` waited for the picture. After a power cut, every store would then have been out of its load balancer for the whole rebuild, writes included. So a store says no only while a fellow replica is wholly built.
Judging that by partition fails too: each of two stores can have built what the other lacks.

It also waits until it has caught up with each fellow replica. Otherwise an orchestrator that stops the next store at once leaves an unconfirmed majority, and no all-clear.
A store that starts without its picture of two million records now answers its first list in 0.07 s.

## The tests

The made-up release is an overlay on the source, so none of it ships. Its edits are anchored on constants and on three functions, to survive other changes. Linker flags would have needed no second build, but would have put the made-up code in the program.
That build is most of the test's cost, since nearly everything imports the rule.

A limit of one second on real calls would fail on a loaded machine. So the partner, which nothing disturbs, gets writes and lists too, and the limit grows by ten times its slowest nearby call. With 150 processes waiting for 32 cores, the slowest call of a run took 0.12 to 0.41 s. With up to 1,000, a list took 11 s, while the partner took 1.2 s over a write.

For shapes, a list of types kept by hand would miss the next one, and reflection cannot reach private types. The test follows the source back from the encoders, and finds about 450 calls, types and formats.
It binds from the moment that the changelog lists a release, so nobody has to remember to turn it on.

## Packaging

| Question | Choice | Why |
| --- | --- | --- |
| The image | `umoci` | It is the OCI's own tool, Debian has it, and it needs no registry or engine. |
| The release's name | A constant, checked against the changelog | The repository has no tags, so Go's stamp said `v0.0.0`. |
| One StatefulSet, or one for each store | One | Helm would restart separate ones all at once. Its pods then share a volume of every store's folder, so each container mounts only its own. |
| Provisioning | Jobs, while the new stores cannot run | An init container would mark a replaced pair of volumes as complete. A flag that stops the stores cannot be left on by mistake. |

The chart's check runs Kubernetes's real controllers against a stand-in kubelet, so the order of a rolling update is theirs, and follows the real `/readyz`.
