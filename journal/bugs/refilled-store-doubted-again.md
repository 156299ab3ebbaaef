# A refilled store was doubted again, and a client waited on a dark one

**What.** A network took no write for 62 s with two of three stores up and whole. No answer was wrong.

**Found by** the audit, seed 349 at `5ba3a22`. A store refilled a damaged disk and said that it was ready. Within a second all three were killed, and two returned.

**Cause.** Which lost lives a store had already answered for was only in its memory. Its peer had not yet saved that it had told it, and told it again.
The end of a refill was also saved some milliseconds after `/readyz` announced it.

**Fix.** The lives are saved in the same write as the doubt, and a store says that it is ready only once its refill is saved.

The test for this still failed on three seeds of ten, for another reason. The client's first two stores were starting and said so, the third was
dark, and a round ended only when every store had answered. So the call waited out its whole timeout beside a working majority. A round now
probes the stores that failed, and asks any that has recovered. Ending the round instead would abandon a slow upload that was getting through.

**The fix had a fault,** found by reading. If packing saved the notes just after a refill, nothing recorded that, and `/readyz` failed until
the notes next changed. They are now saved again until the refill is known to be among them.
