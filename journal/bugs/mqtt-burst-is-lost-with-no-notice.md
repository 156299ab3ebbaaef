# A burst was lost with no notice

**What.** The broker dropped thousands of closures while the agent was connected.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only a backlog's length was watched.

**Fix.** Gaps in the packet ids are counted, unless the broker is seen to reuse ids.

**Test.** `TestWhatABrokerDropsIsCounted`.

**Cost.** The messages are still lost: only the broker's limit can keep them. The count includes the agent's own markers.
