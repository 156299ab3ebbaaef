# `same suggest` printed control characters

**What.** An escape sequence in a partner's name for a bridge reached the officer's terminal.

**Found by** a model that tested the released program.

**Cause.** Only the commands that export files escaped their output for a terminal.

**Fix.** Both now write through one function.

**Test.** `TestSuggestionsSendATerminalNoControlCharacters`.
