# What still stops, doubles or opens

A model weighed each of these on paper, and measured the first. Remedies for the first two were [built later](reports-and-points-that-wait.md). Each has a test in the README's known issues.

| Issue | Why it is open |
| --- | --- |
| `limits-last-a-lifetime` | Nothing that is held may be dropped, and a disk and memory are finite, so some limit must last. A share cannot be lent either, since it could never be taken back from a hostile partner. The limits that are not physical were measured in simulated time. An honest partner costs one crossing of 570 bytes a day, and one for each time that all its stores restart, so its 8 MiB of statements last 40 years; its 4,096 eras last 11 years of one such restart a day. A revocation takes 284 bytes, so stores sign some 88,000. Budgets cannot renew with time, since every member must agree on an overdraft and no check of a document reads a clock. Each limit raises an alarm at half. |
| `joiner-lacks-a-dropped-members-reports` | A network's records go only to those with whom it signed. Both cannot hold, and [that one was kept](going-on-without-a-member.md). |
| `stored-retry-queues-a-fact` | The picture holds the same claims as for [a renumbered device's closure](retries-keep-their-stamp.md), which [now holds](bugs/renumbered-closure-is-only-queued.md). No rule can mend both. |
| `renumbered-closure-is-dropped` | With the old token and a `steady` clock that was reset, it leaves the same claims as an agent's retry. [Other clocks are mended](bugs/renumbered-closure-with-a-token-and-a-reset-clock.md). With no clock it [now holds](bugs/renumbered-closure-under-an-old-token.md). With a fresh token and an old number it has the id that a ruling has named. |
| `echo-of-another-witness` | A repeat names no witness, and pruning leaves no sign of which one had its number. Taking no witness's higher number for an answer would queue for good each repeat of a sensor's closure, once the sensor had reopened. The original counts when it comes. |
