# A waiting alert named a kind that had been restricted since

**Found by** a model, as tester.

**How it showed.** A chat was down when a substation failed. The kind was restricted, and the chat was then told of the substation by name.

**Cause.** A message is sent as it was made until it is delivered.

**Fix.** A message notes which kinds were restricted before its facts were read. It is dropped if those have changed, and the next look makes another.

**Test.** `TestAWaitingMessageNamesNoKindThatHasBeenRestrictedSince`.

**Cost.** A receiver that took such a message without answering gets its other news again, under a new id.
