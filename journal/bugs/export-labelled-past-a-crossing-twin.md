# An export could be labelled past a twin that it lacked

**Found by** a model, in the code.

**How it showed.** It was not seen to happen.

**Cause.** The queue, exports and webhooks read twins before their rows, and took the import points of the rows.

**Fix.** They take the earlier of the two.

**Test.** None shows the race; `test/doubts` covers the labels.

**Cost.** Their points are one round trip older.
