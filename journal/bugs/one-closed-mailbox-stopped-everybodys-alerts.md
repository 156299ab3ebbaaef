# One closed mailbox stopped everybody's alerts, and a slow server got one for ever

**Found by** a model, as a tester.

**How it showed.** One recipient got a 550, and nobody got any more mail, with no alarm. A server that took 17 s over the final dot was sent the first alert again and again, and never the second.

**Cause.** The mail library gives a message up if any recipient is refused (go-mail 0.8.1, `sendSingleMsg`). The whole dialogue had 15 s, where RFC 5321 gives the final dot ten minutes.

**Fix.** The sender holds the dialogue itself, on the library's connection. A message counts as delivered once somebody has it. For a recipient who is refused for now, the sender keeps up to 100 messages, and tries them in order. The first fix tried for only a minute, and a tester showed that greylisting then lost an alert, and that the alarm stayed on a store that had stood in. A model that read the second fix found that a late "ended" could follow a newer closure, so late mail says that it is, and is dropped if a kind has been restricted since. The alarm `webhook_failing` names refused recipients, and any hook that has failed for a minute.

**Test.** `TestARefusedRecipientKeepsNoMailFromTheOthers`, `TestAMailServerMayTakeMinutesOverAMessage`, `TestAWebhookThatMissesSomebodyRaisesAnAlarm`.

**Cost.** Those messages are in memory, so a restart drops them. A server that hangs on the final dot holds the hook up for ten minutes.
