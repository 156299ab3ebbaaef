# Testing and showing linked ids

## The drill

A second network's id was the first's behind a prefix, so the two sorted alike, which flatters any merge of sorted runs. It is now the name backwards in other digits, behind capitals.
A hash was not used, since real ids are serial numbers and a hash would compress worse than they do.

The stopwatch ended at a status. It now also awaits a page of facts and of the queue, for plain drills too, so times from before are not quite comparable. The difference was not measured, as the machine was never quiet.

## The oracle

`TestLinkedIDsUnderFaults` uses only the public API, so that it holds for any way of keeping lists. A single read is its truth.

A list cannot simply be compared with single reads on both sides of it, since a link can be agreed and undone in between. The digest of holdings only grows, so answers are compared when the status is the same before and after them.
That leaves out the moments at which a row could go missing. So two closures that nobody opposes are looked for in every list, feed and webhook message, at any moment.

Four things in the test were wrong at first.

- The first status may count rows of before records that came during it. Only the second is compared.
- A lost summary can leave a home-only doubt, which the status does not count and a partner does not have. Such rows are compared only within their network.
- Ten minutes of comparing at rest took longer than a seed may run, which hid the difference.
- An edit of a sharing rule names only the one before. If the story failed to publish that, an earlier restriction stood for good, so it now publishes them all.

On mirrors 24 seeds showed no other fault. On the first build with guests, one seed of 18 showed a follower of alerts that was never told of a hazard's end, once a link had been undone.
A seed costs about 20 core-seconds.

## One row

Under a search, a list had a row for each id, since the first id might not have the words. A row is now left out only if an earlier id has the words that its name lacks.
To drop the repeats in the browser would have made pages short and the total wrong.
A layer's column is `is_main`, since `main` may well be an attribute, as of a water network, and that column would then have been renamed.
