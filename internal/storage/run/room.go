package run

import "example.org/entente/internal/base/freelist"

var rooms freelist.List[[mostAhead]byte]

// Sweep is Scan, for a caller that will Close the cursor. It borrows the room that it reads into, and reads further ahead.
func (r *Run) Sweep() *Cursor { return &Cursor{run: r, borrows: true} }

// borrowRoom gives a cursor that has no room the most that it may need, and returns how many pages it is worth reading at once.
func (c *Cursor) borrowRoom() (pages int) {
	if !c.borrows || !c.run.Saved() {
		return c.streak
	}
	if c.borrowed == nil {
		c.borrowed = rooms.Take()
		c.room = c.borrowed[:]
	}
	return 8 * c.streak
}

// Close ends the use of some cursors, and of the bodies that they are at. It returns Err.
func (all Cursors) Close() error {
	for _, c := range all {
		if c.borrowed != nil {
			rooms.GiveBack(c.borrowed)
			c.Valid, c.Found, c.borrowed, c.room, c.buffer = false, false, nil, nil, nil
		}
	}
	return all.Err()
}

// Overtake puts a cursor where another is, so that it can look ahead in the pages that the other has read.
// What it finds there is valid until either moves.
func (c *Cursor) Overtake(other *Cursor) {
	c.readAs(other)
	c.section, c.sectionAt = other.section, other.sectionAt
	c.Key, c.Label, c.Valid = other.Key, other.Label, other.Valid && c.err == nil
	c.page, c.buffer, c.bufferAt, c.body, c.next, c.end, c.streak = other.page, other.buffer, other.bufferAt, other.body, other.next, other.end, 0
}
