# Forks, withheld revocations, stolen seals and oversized facts

Four known issues had a design of one sentence each. A model tried to break each before building it. All four needed changes, and the last was not built.

## A proven forker is overdrawn

A network that was given the history with `open` went on showing an all-clear, while another showed `closed`.

| The first design | What broke it | What was built |
| --- | --- | --- |
| Any `fork` statement counts | Two honest heads of different spans always differ, so any member could frame another | A partner's statement counts only with two checkpoints on one span |
| So only that proof counts | The forker picks different block boundaries, and no pair of heads proves anything | Home also takes its own stores' word. Each holder finds the fork by its own cross-check |
| It lasts for ever | A thief could degrade a network for good, even with a key that was already retired | It ends when either key is retired as stolen. So a statement needs both heads, and that of a failed join, which has one, does not count |
| It is an overdraft like any other | That voids the forker's statements, from which forks are derived, and its crossings | Only verdicts treat it so |
| The statement is published as before | A network can first spend its share of home's statements | The first that convicts is always published |

The holders do not come to agree, as the old test wished. The second history would have to be stored at positions that are taken. The holder of `open` now shows no all-clear, and queues the fact.
Once the key is retired its forged records count again, like all that it forged, until their sources are revoked.

## Carried inventories name revocations

The notes of a link's inventory could not be copied: `1d8e3fed` takes them for records that a file lacks, fails the import and gives no point. Its loader drops the spans of other origins, though, so the notes
go under an origin that no network can have, and under new lives, which its check on a link ignores. That form had room for stolen keys as well. Real processes of that release loaded and relayed such files.

## A stolen key's seals need a flag

| The first design | What broke it |
| --- | --- |
| The flag works during a loss | A drive may come days after the loss was accepted. It works in any network that has ever declared one |
| Such a block is refused | A partner that holds a forgery puts it on every drive, and a file with a refusal gives no import point. They are counted apart, as `unvouched` |
| Backups need the flag too | That would add a step to every restore after a theft, for a file that never left the operator's hands. They do not |

A rollback that only such a block would show declares no loss, so the flag is refused. The count is the only sign.

## An oversized fact is not yet answered as unjudged

Replicas must agree on whether a fact is oversized, or their pictures differ and are rebuilt without end. This was reasoned, and not run.

| Measure | Why it fails |
| --- | --- |
| The store's budget | Budgets differ between replicas and partners |
| The bytes in the fact's layers | They depend on when each replica last merged, since merging prunes |
| A mark that is set once a limit is passed | A short report can replace a long one, so whether the limit was ever passed depends on the order of arrival |
| All the fact's records | An honest gauge passes any limit in time, and would never be judged again |

What is left is the size of the claims that stand. Finding that without holding them needs a merge that prunes one session at a time, in the reduction of an import, in upkeep and in judging, and summaries and histories would need the same.

## Where no word can arrive

A cut-off store used to show home-only facts to stale reads for ten minutes. Any grace longer than the lease lets a revoked token read a secret after the revocation was confirmed, so the grace is now the lease.
The price is that a lone store refuses such facts ten minutes sooner. A store whose lease has only lapsed first tries to renew it, and a read with nothing home-only in it does not wait for that.

A pause names the members that could not be told. An alarm was rejected: a member that is reached only through a relay never confirms, so it would stand for as long as the pause.
