# A revocation, a treaty or an echo changed a group with nothing queued

**What.** Revoking who had said `apart`, or dropping a member, joined ids and lifted a closure. Revoking a linker took a closure from an id. A third network's echo parted ids and lifted a limit.

**Found by** a model that tested the released program.

**Cause.** The group followed from the present policy alone, and any claim made its network a reporter.

**Fix.** A lapsed statement blocks its chain. Ids that only a treaty has joined are rivals of their group. A suspended link leaves its warning as a doubt. Repeats and doubts make no reporter.

**Test.** `TestRevokingWhoSaidApartJoinsNothing`, `TestATreatyThatJoinsIDsQueuesWhatThatOpens`, `TestASuspendedLinkLeavesItsWarningInTheQueue`, `TestAnEchoSuspendsNoLink`.

**Cost.** More is queued. A statement does not say under which treaty it was signed, so a link of a former member's id that is signed later is queued in the same way.
