# A message that was cut short was read as whole

**What.** `125` cut to `12` lowered a depth.

**Found by** a model acting as a tester, on running programs.

**Cause.** A path was looked up in text that nothing had validated.

**Fix.** The message must be whole JSON wherever a path is read from it.

**Test.** `TestSensorsOwnFormats`.

**Cost.** One more pass over the message. Not measured.
