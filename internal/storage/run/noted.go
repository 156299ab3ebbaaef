package run

// Noted returns what note makes of the body of the entry that a cursor is at, which is small, and is kept with the run's pages.
// All callers must give the same note.
func Noted[T any](c *Cursor, note func(Reader) T) T {
	noted, _ := cached(c.run, &c.run.dir.pages, notedParts-c.bufferAt-c.body, func() (T, int, error) { // the cursor keeps the error
		return note(c.Body()), partBytes, c.err
	})
	return noted
}
