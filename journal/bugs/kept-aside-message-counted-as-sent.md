# A message that was kept aside counted as sent

**What.** A retained closure had a word that its mapping lacked. After the mapping was mended, the same message was dropped as a repeat, for good if it had a time.

**Found by** a model that tested the clients and connectors on the real programs.

**Cause.** The topic's last message was noted by its bytes, whatever had been read of them.

**Fix.** The agent notes how many reports an unreadable message gave. If the same bytes later give more, they are taken, with no earliest time.

**Test.** `TestARetainedMessageThatWasKeptAsideIsTakenOnceItsMappingIsMended`.

**Cost.** None.
