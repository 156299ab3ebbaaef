# What a home-only list said could reach a partner

**What.** An import that was overtaken put back the closures that it had ended, and shared those that had been home-only. The time of a home-only list could begin a shared statement, or name a shared bulletin.

**Found by** a model, reading the code.

**Cause.** Each took the feed's claims as they stand at home.

**Fix.** An overtaken import puts back the shared word abroad, and then the home-only one at home. Statements and names pass over home-only lists.

**Test.** In `TestTheNewestListWins`, "and shares no home-only value that it puts back" and "nothing that is shared tells the time of a home-only list".
