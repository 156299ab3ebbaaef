# An old bulletin that was told late ended a newer closure

**What.** A desk passed on "closed", and later the morning's "open" under the same name. The road was open, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** Under one name the rule went by the order of telling, and let a teller take back its own warning.

**Fix.** The gravest value of a name stays in sight until a later name, a report or a ruling ends it. The fact shows the last value told, and is queued as `unheard`.

**Test.** `TestAFactShowsItsIssuersLastWordOrIsQueued` no longer leaves such histories out, and `TestAnOldMessageThatIsToldLastLiftsNothingInSilence` ends each with one. `TestAnOldAllClearThatIsToldAfterAClosureOfItsNameIsQueued` has the story.

**Cost.** A true reopening under one name is queued too. Of the model's histories under one name, 52% are queued, where 46% were. An old and graver message that is told late still shows in no queue, which errs to caution.
