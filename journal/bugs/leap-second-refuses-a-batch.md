# A leap second refused a batch

**What.** A model acting as tester found it. Second 60, or a small `t` or `z`, in any clock reading was refused for good.

**Cause.** Go's parser takes less than RFC 3339 allows.

**Fix.** Those are read, and a leap second as the last microsecond before it. Text that is no time at all is still refused.

**Test.** `intake` `TestEveryReadingThatRFC3339AllowsIsRead`.

**Cost.** None.
