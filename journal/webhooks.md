# Webhooks send a difference, not events

**Problem.** The full storm's merge contests about 250,000 facts within seconds. People must hear of it, once, even if the store
that was telling them dies. There is no leader and no consensus to lean on.

**Options.** Only the last was built. The others were ruled out by reading the code, not by measuring.

| Option | Why not |
| --- | --- |
| An event for each verdict, from the judging code | Every replica judges every fact, and again after a restart or a new policy. It also puts work on the merge's path. |
| Follow the change feed | It carries every changed fact, 4 million in that merge, and sends whole partitions again when a replica restarts. It still needs a record of what was told. |
| Keep that record in the sender's memory | Its successor either tells everything again, or misses what happened in the gap. |
| Compare the queue with a replicated record of what was told | Chosen. A case is 9 bytes, in the private records that enrolments already use. |

The hooks are private records too, and not documents, because documents reach the gateways and a hook has a secret.

**Measured**, on a 32-core machine with a load average of 40 to 200. Comparing a queue of 250,000 with the record takes 21 to
30 ms. The merge of `BenchmarkMerge`:

| Version | Without hooks | With hooks | Messages, both sides together |
| --- | --- | --- | --- |
| Waits only while large blocks move (9 runs each) | 0.3 to 4.6 s, median 0.6 | 0.3 to 5.6 s, median 1.1 | 2 to 4 |
| Also waits while a backlog is known (6 runs each) | 1.3 to 2.9 s, median 1.8 | 1.0 to 3.8 s, median 2.3 | 2 |

**A wrong guess.** I took "large blocks are moving" to mean "a merge is running". That benchmark's blocks are about 1,000
records, which the store counts as small, so the sender looked in mid-merge and sent a partial message.

**Not known.** Both medians are half a second higher with hooks, well inside the spread. A quiet machine has yet to say whether
that is real. With no hook, the only cost is one read every 2 s on each replica of one partition.

## The same news is not always the same message

A message's id was a digest of its number and changes, so that a receiver could drop a successor's repeat. Say that a sender posts "raised" and dies before recording it, and the next posts
"closed" and dies too. If the case is open again, the third posts "raised" under the first id, and the receiver drops it for good.

A fresh id for each sender would mend that, and lose the promise that a repeat can be dropped. So a sender records a draft before it posts, and the id counts how many different drafts came
before. `TestSendersThatDieInARowLoseNoNotice` fails with that count taken out.

A removed hook came back in two ways. Changes were numbered, and a tie went by their bytes; they now name what they replace. That alone is not enough: an `add` that waited in a paused store
reads the removal when the store wakes, and replaces it. So the nonce is the caller's, and a second arrival changes nothing.

To name a closed case, the sender looks through every fact for its id, at 0.6 s of a core for 4 million. Keeping names in the record would be cheaper for each message, but the
record would grow with their length, and what 0.1.0 recorded would still need the search.
