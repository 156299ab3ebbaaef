# A repeat of "closed" that named a report of "open" queued nothing

**How it showed.** A desk passed on a closure under the wrong number. So does a row of a 0.1.0 export that is edited to closed, as it
has no checksum. The bridge was settled as open, in no queue.

**Cause.** A repeated warning was an echo once any report of that name was held, whatever it said.

**Fix.** Only a report that itself gives a warning can be its original.
