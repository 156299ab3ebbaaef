# A cell that showed closed was imported as open

**What.** Under `"open";;"closed"`, a 0 was read as open. Under `[=0]"";0`, every number was blank.

**Found by** a model acting as a tester, on running programs.

**Cause.** excelize shows every number from 0 up by a format's first section, and ignores conditions.

**Fix.** The importer chooses the section, and has the library show the number by that alone. A hidden zero is 0, and any other hidden number is refused.

**Test.** `TestAWorkbookIsReadAsItIsSeen`.

**Cost.** Not measured.
