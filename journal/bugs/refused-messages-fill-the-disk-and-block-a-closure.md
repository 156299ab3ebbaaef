# Refused messages filled the disk

**What.** 300 pictures took 64 MB.

**Found by** a model acting as a tester, on running programs.

**Cause.** Refusals were bounded only in number.

**Fix.** Past 8 MiB, and for binary messages, 512 bytes of each are kept.

**Test.** `TestRefusedMessagesTakeBoundedRoom`.

**Cost.** The rest of such a message is gone.
