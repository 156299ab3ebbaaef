# A ruling and its request

**Problem.** A store told a ruling's retry from a new request by its words, by what it named, and by how much of its time had run out. A retry that came after its author had ruled again was refused,
so a program could not learn whether its first try had been saved. And overlapping tries agreed on one record through a protocol of ballots that had no written argument.

| Option | Result |
| --- | --- |
| Require an id with each request, and delete the guesses and the ballots | It breaks every program that follows the released docs. |
| Have the Go client make up an id | A program that calls `Rule` again after an error would then make a second ruling. |
| **Take an id if there is one** | Chosen. The decision's last record carries a digest of it, and a later try is answered from that record. |

The console makes up an id, since it knows when a press is a second try. The command does not: each run would have a new one, and running it again after an error would rule twice.

**Three questions that look like one.** Whether a report is a retry is asked once, at its writer, of `writes.Recent` and then the logs, and by the report's id alone. The counter asks something else: how many distinct ids some logs hold,
whoever wrote them. A ruling has no id until it is planned, so its retry is known by its request. Joining these would have shared no code.

**The ballots stay.** An id says that two tries are one request. It does not make them name the same inputs, and those are part of a ruling's id. A request with `seen` has always done without ballots.

They turned out to be the racing counters of lean consensus, and the argument is now beside `Agree`. It needs only that a read shows all that was saved before it, and nothing unsaved. Like any such
protocol it need not end, so rivals in step are parted by a wait that grows with the round.

## Two tries across a loss, with no id

A model wrote this proof for `two-tries-make-two-rulings`. Nobody else has yet tried to refute it.

An officer rules a bridge closed. The ruling crosses, and the network is then restored from an earlier backup while the link is down. The same request arrives again, with no `request_id`. There are two stories:

1. It is a retry, because the first answer was lost.
2. The officer had withdrawn the first ruling, that withdrawal crossed and was lost too, and this is a new decision in the same words.

Every store in reach holds the same bytes in both, and so does the request. So the store does the same in both. If it saves the first try's record, then in the second story the withdrawal comes back and names it, and a confirmed closure ends in no queue. If it saves any other record, the first story has two rulings.

To refuse would mend it only if it went on until every partner had been heard, and a network must take rulings while it is cut off. To refuse only requests with no id would stop every released client after a loss. To queue the fact removes neither record. So the store saves the second ruling, which has its twin's value and author and adds no weight.

This does not cover requests that have an id. Those can be told apart, and [three rare cases](bugs/two-tries-make-two-rulings.md) of them are still open.
