# Revoking a bulletin's teller opened a bridge in silence

**What.** An authoritative issuer's closure held against a crew's "open". Once its junior teller was revoked, the bridge was clear, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** The telling had held at its issuer's class. Once revoked, it was judged at its teller's, and could go cold.

**Fix.** A revoked telling of a hazard is judged at the higher of the two, and no telling goes cold.

**Test.** `verdict` `TestRevokingTheTellerOfACredibleWarningQueuesItsFact`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. A summary carries revoked tellings of any age.
