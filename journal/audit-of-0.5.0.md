# The checks of release 0.5.0

A model that wrote none of the product ran these, on a few cores of one crowded machine. No seed was run twice.
**On the release, three of five recorded loads failed their checker.** None of those lost, doubled or leaked a report, or gave a false all-clear. An earlier drill raised `picture_wrong`, which was most likely [a false alarm](bugs/pictures-differed-after-an-upgrade.md).

## What they found

| Finding | Shown by | Outcome |
| --- | --- | --- |
| **A false all-clear.** A closure on a linked id was confirmed, and a list or the feed that began after it still gave that id as clear. Its partner's id, in the same answer, was closed. | The recorded load, seed 9104. A script that reports and at once lists then showed it 3 times in 446, with and without faults. | Mended in `0551a20d`. |
| An ended merge's list gained `unsure` rows, when the link was cut again half a second after its end. | The recorded load, seed 9102 | It is a known issue, `ended-merge-gains-unsure-rows`. The cause is from reading the specification, and was not confirmed in the code. |
| The drill's model dropped the start of a warning that came again, so an old report weighed 1 there and 0 in the product. | The fault drill, seed 9401 | The product was right. The model was mended in `508ce11f`. |
| The model also timed such a warning by its first copy, where the rule takes its last. | The fault drill, seed 9404 | The product was right. The model was mended in `7b465ab3`, and tightened in `0e76d94a`. |
| `entente record` took "now" from a store that was cut off. Two records that verified lacked the last three seconds' reports. | The new features, seed 9203 | Mended in `035bbb1b`. |
| **`picture_wrong` was raised three times,** in both networks, two to three minutes after the merge. The drill does not fail on that alarm. | The logs of the fault drill, seed 9401 | Not traced, since the stores' files had been deleted before the logs were searched. [A false alarm](bugs/pictures-differed-after-an-upgrade.md) that fits it has since been mended. |

No recorded load raised that alarm, but each lasts under four minutes, and replicas compare every two. A drill that passes deletes its logs, so those say nothing of it.

## The recorded load's checker

That load and its checker are kept outside this repository, and were written for 0.4.0. [The patch](experiments/audit/check-all-0.5.0.patch) has every change to them. Another model read it line by line, and accepted it. It found three changes a little looser, each for documented behaviour: the first 15 s behind a relay, a thing that has lost its place, and another network's lent doubt.

| Change | Reason |
| --- | --- |
| What a cut held up must be in a merge only if the import point was ten seconds late, or most stores had shown the link as down. | That is what a merge now is. So that nothing goes unchecked, the load asks for the changes between the two ends of every cut, and has cuts of 22 s. |
| A file's row may have another policy than its header, if the store has by then left that policy. Its own import points then say what is partial. | Rows are now judged under the policy in force when they are read. |
| It works out `unsummed`. | The field is new. |
| A relayed report may be overdue in the first 15 s, until its network has given an import point. | Networks with no link now cross through their relay, and nothing relates their clocks before that. |
| An alert may lack `before` if its thing was outside the area, and has since lost its place by a parting. | A thing with no place is in every area, so its hazard counts as begun. |
| A follower of an area forgets what is `outside`. | The API says so. The checker had kept it. |
| A doubt that another network lends is not taken for the thing's own report of the same number. A case's id may have a spreadsheet's apostrophe. | Both were mistakes of the checker. |
| Two faults of 0.4.0 are no longer labelled as known. | One is mended, and the other is no fault by the new meaning of a merge. |

All 17 lies that lie just outside these allowances are caught, seven of them new. On seed 9111, `--doctor` had all 74 lies caught, and each of 155 checks catch one. Three other records gave it too little to work on, and it missed one or two lies on each.

## The new features

    python3 journal/experiments/audit/next_release.py next
    python3 journal/experiments/audit/features.py ./entente next record --seed 7    # three minutes
    python3 journal/experiments/audit/features_check.py -v record
    python3 journal/experiments/audit/weeks.py ./entente lab 7

The first load runs three founders and a newcomer, while stores are killed, paused, cut off and emptied, whole networks stop, and links are cut. The second passes half a year in two networks.

| Feature | What was checked | What was not |
| --- | --- | --- |
| Parts | A part's hazard shows on the whole, the whole's warns each part, parts do not warn each other, no all-clear passes, and totals count only parts. | Parts of parts, 256 parts, ambiguous pairs' outcomes, and a partner on 0.4.0 |
| Lapsing | A report lapses after five weeks and not before four, stays in the history, and both networks agree. An unanswered closure stands. | Bulletins, repeats, rulings, revocations, a change of level, and the past |
| Admissions | A newcomer that joins under load never clears what another member had closed, ends with every report, weighs as `highest_class`, and cannot rule. | The joint `cap`, refusal by a pause, dropping, leaving, and new registrars |
| Declined kinds | Answers say `not_held`, none is clear then or while it catches up, the member's own reports cross, and it ends with all. | A hub that declines, and that nothing of the kind crosses the wire |
| Warnings first | A closure leaves an outbox ahead of 3,000 readings, passes a full account, and gets into a store that refuses other batches. | The rates. The store was seldom full, so that check ran only a few times. |
| Recall | A closure that cites a later secret never leaves a partner clear beside an import point that covers it. | That nothing recalled crosses. Few closures were recalled: three in the one run that counted them. |
| Tokens and sign-on | A token works until it expires and not after, outlives the provider, and ends with a retirement. Groups give roles. A wrong audience, nonce, issuer or key is refused. An agent's reports outlast its token. | A real provider, the browser's pages, and renames |
| The audit log | Each confirmed enrolment, retirement and sign-in, and each route refused to a map's token, has a line that outlasts a kill. No line has a token, code, secret or note. | Lines for reads and exports, its size, a full disk, and a true loss of power |
| Live feeds | An error, a cut transfer, a redirect and a web page lift nothing. The feed is called late, and all end with the last list. | ArcGIS's pages, CAP, and a watcher that dies |
| Alerts | Slack, Teams and e-mail name nothing home-only or restricted. They tell of a cut, its merge's end, and a late feed. The last count of hazards is right. | The real services, TLS for mail, and that each single hazard is named |
| New things | Reports of the phone's form cross, are on the web map, and are suggested as pairs. | The phone's page itself, online or not |
| Map tokens | They read no other route, no other token works in an address, and the map has each saved hazard and nothing home-only or restricted. | Lines and areas |
| The record | It verifies, and DuckDB finds each held report once, as it was sent, with home-only ones only if asked. | Periods, areas, the bounds of times, and a file that was altered |
| Incremental backups | A chain that was taken under faults verifies, and restores every report onto emptied stores with no link. | A chain across a rotation or a loss |
| Rolling upgrades | Six nodes go to a made-up release one by one, and one goes back. It cannot be finished early, and the new rule applies only then, at once, and not at partners. | A real next release |

## The simulation's `mayHaveComeAgain`

It was read, and not run. It lets a warning or a restriction be overdue if its network began an era while it was being sent. It cannot excuse an all-clear, or a fact that should be overdue and is not, so it is safe.
It is wider than step 2 of the rule. It asks for no second copy, and goes on after the two eras are related. Beside a summary, it can also excuse the same source's all-clear for being overdue too soon.

## The runs

| Check | Commit | Seeds | Result |
| --- | --- | --- | --- |
| The recorded load | `ef412895` | 9101 to 9107 | Five pass the patched checker. Seeds 9102 and 9104 fail, as above. The patch was written from these records. |
| | `02b37fc5`, `0cb7c2f5`, `ba8dbecd` | 9108, 9109, 9110 | Passed |
| | `4fd4e215` | 9111, 9112 | Passed |
| | **`437f103a`** | 9123 (`--brisk --mesh`), 9125 (`--storms --brisk --stores 5,3,3`) | Passed |
| | **`437f103a`** | 9121, 9122 (`--storms`), 9124 (`--stores 7,3 --repair 5s`) | **Failed,** as below |
| The new features | `ef412895` | 9201, 9202 | The first ended in an error of the script's. The second passed. |
| | `02b37fc5` | 9203 | Failed, as above. Its check of the outbox also failed. That check went by stamps, which say nothing of the order, and was replaced. |
| | Recall's branch, `4fd4e215`, **`437f103a`** | 9204, 9205, 9221 | Passed. The last put 44 of its checks to the test, and the others 47. |
| Half a year | `ef412895` | 9301, 9302 | The first ran out of time, since the script kept calling a paused store. The second passed. |
| | `0cb7c2f5`, **`437f103a`** | 9303, 9321 | The first told lies, and every check caught them. The second passed. |
| A report on a linked id, and at once a list | `02b37fc5`, `4fd4e215`, **`437f103a`** | None | No wrong answer in 359, 647 and 646 |
| `drill --again`, twelve minutes after its snapshot | `c9faa20d` | 70412 | Passed |
| `drill --faults --workload field --linked 1 --step 1h`, at a scale of 0.005 | `c9faa20d`, `f1bc7427` | 9401, 9402 | The first failed, as above. The second passed. |
| The same at the default scale of 0.0005 | `ba8dbecd` | 9403, 9404 | The first passed. The second failed, as above. |
| | `4fd4e215` | 9405, 9406 (five stores), 9407 | Passed |
| | **`437f103a`** | 9411 to 9420 | All ten passed |

The checker was not changed for the release's three failures.

| Seed | What failed | Cause |
| --- | --- | --- |
| 9121 | Six answers at partners, within 1.3 s of a new era, gave a closure a later due time than its `until`. | That time is the one of the source's earlier closure. So that report probably stood again until the eras were related, by step 3.5. No answer showed the inputs. See `closure-misses-its-end-in-a-new-era`. |
| 9122 | Twenty rows of a merge that a cut had ended showed a value from a few seconds after its end. | All were `unsure`, as the specification says for such a merge. The checker wants a true value even then. |
| 9122 | One request for the changes between two times got a 503, after every fault had ended. | Not traced. See `changes-refused-though-stores-are-up`. |
| 9124 | Eighteen facts were overdue early, in one live list and in reads of the past. | Both moments came about ten seconds after a store went away, when self-repair would replace it. See `replacing-a-store-makes-everything-overdue`. |
