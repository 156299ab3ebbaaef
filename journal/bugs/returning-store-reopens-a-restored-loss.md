# A returning store reopened a restored loss

- **What:** A store that was away during a loss and a restore caused a second loss.
- **Found by:** a tester, which was a model, on the real programs.
- **Cause:** An emptied disk counted its doubts from 1, so a memory of its predecessor passed for news.
- **Fix:** The count is at least the second at which the store's life began.
- **Test:** `TestAMemoryOfAnEarlierDiskIsNoNewsToAnEmptiedOne`.
- **Cost:** A mark is four bytes longer. A clock that is set far back can still cause the second loss.
