# Making the rule smaller

## The problem

Doubts were meant to leave the rule smaller than at `1d8e3fed`, in steps and in lines. **That is missed.** The lines are those of the package's Go files that are no tests, with comments and blank lines.

| | Steps | Lines |
| --- | --- | --- |
| `1d8e3fed` | 10 | 6,350 |
| With doubts, due times, linked ids and precedents | 11 | 7,001 |
| After this work | 11 | 6,901 |

The eleventh step finds when a value is due. No step can go without changing some verdict on records that users hold.

## What was removed

The whole package was read for logic that is dead or written twice. Only one function had no caller.

| Was written several times | Now |
| --- | --- |
| A loop that cuts a sorted list into runs | One iterator |
| Finding the rulings that name each of some claims | `namers` |
| Going through the treaties that leave different entries live | One list in the policy |
| Going through both sorts of report that can freeze a claim | Part of `eachFreezer` |
| Listing a fact's rows, by network and by id | One list, made as the rows are read |

The old and new code were given 529,000 random facts of two and three networks. A hash of each verdict, role, weight, row, question and frozen set was the same, also beside rows and under linked ids.
`BenchmarkSettle` ran once, with both builds on one core together: 765 ns a claim against 755, and 1,644 against 1,617 in `field`.

## What stays

None of these was built. Together they would still leave more than 6,350 lines.

| Could go | Lines, about | Why it stays |
| --- | --- | --- |
| Four searches for superseded claims, in favour of one general search | 110 | In five dimensions it takes n log⁴ n time where today's takes n log² n, and any device can make a long session. |
| Precedents | 130 | They [halve the read](judging-less.md#what-was-kept) of a busy fact. |
| The sorted search for originals, and the quick reader of their names | 90 | They are [much of what made `field` cheaper](cold-claims.md#then-the-rule). |
| Confirmations, and rulings in format 1 | 80 | Earlier releases stored such records, and their verdicts must not change. |
