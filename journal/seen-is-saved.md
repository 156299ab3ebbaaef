# What a default read shows is saved

A replica holds a record before a majority does. Testers showed three callers that took what they read for saved: rulings, imports and followers.

| Option | Outcome |
| --- | --- |
| Each caller saves again what it finds | Not built. It leaves followers, and every later caller has to know |
| The barrier also pushes | Not built. A record can arrive between the barrier and the answer |
| Show only records that are known to be saved | Not built. The picture cannot leave out a record that it has been given |
| **After the answer is made, ask a majority for receipts for the home logs** | Chosen. It is the count of receipts that writes use, so it inherits their care for lost disks and maps |

A replica that lacks something waits 200 ms for its writer, and then fetches it from the one that asks. So nothing is pushed, and the barrier's own fetch is reused.

What was once saved stays so, so each store remembers the last frontier that got its majority, and a quiet partition costs nothing. A loop keeps that
up to date. Without it, a read would wait for a returning replica to copy all that had been saved in its absence, if the third then died.

Other networks' logs are left out: their origin has them. The cost in latency was not measured.
