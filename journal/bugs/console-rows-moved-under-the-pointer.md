# Rows moved under the pointer, and a list lost its place

**What.** A click could open another bridge. Going back from row 20 led to the top, with no focus.

**Found by** a model acting as a tester, in Chromium.

**Cause.** Each poll laid the rows out afresh, and nothing remembered the place.

**Fix.** Rows keep their places while the pointer moves over them, and going back focuses the row that was opened.

**Test.** `TestListsSayWhatIsTrue`.

**Cost.** A new row can be listed last for up to 10 s after the pointer stops.
