package run

import (
	"cmp"
	"sort"

	"entente/internal/record"
)

// A Cursor moves forward through a run, which its user holds. It begins before the
// first entry. After an error it is past the last.
type Cursor struct {
	// Of the entry that it is at, if it is Valid.
	Key   Key
	Label uint64
	Valid bool
	body  []byte

	// Base is for its user, to tell it from the cursors of other runs.
	Base uint64

	run     *Run
	keep    bool
	head    *head // nil until it first moves
	tellers []*record.Teller
	page    int
	rest    Reader // of that page
	err     error

	streak  int    // pages that were read in turn
	ahead   []byte // read with an earlier page
	aheadAt int
}

// Scan returns a cursor that leaves no page in the cache.
func (r *Run) Scan() *Cursor { return &Cursor{run: r} }

// Lookup returns a cursor for a few entries, whose pages may be wanted again.
func (r *Run) Lookup() *Cursor { return &Cursor{run: r, keep: true} }

// Body returns a reader of the entry's body. It stays valid when the cursor moves.
func (c *Cursor) Body() Reader { return Reader{c.body, c} }

// Size returns the bytes of the entry's body.
func (c *Cursor) Size() int { return len(c.body) }

// Offset returns where in the run the entry ends.
func (c *Cursor) Offset() int {
	page := &c.head.pages[c.page]
	return page.At + page.Size - len(c.rest.rest)
}

// At reports whether the cursor is at an entry with this key.
func (c *Cursor) At(key Key) bool { return c.Valid && c.Key == key }

func (c *Cursor) fail(err error) { c.err, c.Valid = cmp.Or(c.err, err), false }

// LoadTellers reads the run's table of tellers now, so that no later body can fail for it.
func (c *Cursor) LoadTellers() {
	var err error
	if c.err == nil {
		c.tellers, err = c.run.tellers()
	}
	if err != nil {
		c.fail(err)
	}
}

// Seek moves to the first entry whose key is at least this, unless the cursor is there or
// beyond. It reports whether the cursor is then at the key.
func (c *Cursor) Seek(key Key) bool {
	if c.head == nil && c.err == nil {
		c.head, c.err = c.run.readHead()
		c.page = -1
	} else if !c.Valid {
		return false
	} else if order := c.Key.Compare(key); order >= 0 {
		return order == 0
	}
	if c.err != nil {
		return false
	}
	if later := c.head.pages[c.page+1:]; c.page < 0 || len(later) > 0 && later[0].first.Compare(key) <= 0 {
		c.turnTo(c.page + max(1, sort.Search(len(later), func(i int) bool { return later[i].first.Compare(key) > 0 })))
	}
	for c.Next(); c.Valid; c.Next() {
		if order := c.Key.Compare(key); order >= 0 {
			return order == 0
		}
	}
	return false
}

func (c *Cursor) turnTo(page int) {
	if c.streak++; page != c.page+1 {
		c.streak = 0
	}
	if c.page, c.rest = page, (Reader{cursor: c}); page >= len(c.head.pages) {
		return
	}
	at := c.head.pages[page].extent
	var err error
	if c.keep && c.run.Saved() {
		c.rest.rest, err = cached(c.run, at.At, func() ([]byte, int, error) {
			b, err := c.run.read(at)
			return b, len(b), err
		})
	} else {
		c.rest.rest, err = c.readAhead(at)
	}
	if err != nil {
		c.fail(err)
	}
}

// readAhead returns a page. The more that have been read in turn, the more it reads at once.
func (c *Cursor) readAhead(page extent) (_ []byte, err error) {
	const mostPages = 16
	if page.At+page.Size > c.aheadAt+len(c.ahead) {
		size := max(page.Size, min(min(c.streak, mostPages)*pageSize, c.head.tellers.At-page.At))
		c.aheadAt = page.At
		if c.ahead, err = c.run.readAt(page.At, size); err != nil {
			return nil, err
		}
	}
	return c.run.checked(page, c.ahead[page.At-c.aheadAt:][:page.Size])
}

// Next moves to the next entry. The cursor must have been placed by Seek.
func (c *Cursor) Next() {
	if !c.rest.More() && c.page < len(c.head.pages) {
		c.turnTo(c.page + 1)
	}
	in := &c.rest
	if c.Valid = in.More() && c.err == nil; !c.Valid {
		return
	}
	n := in.Number()
	if n > 1 {
		c.Key.Thing = in.string(n>>1 - 1)
	}
	if c.Key.Fact, c.Key.Attribute = n&1 == 1, ""; c.Key.Fact {
		c.Key.Attribute = in.Word()
	}
	c.Label = in.Bits()
	c.body = in.take(in.Number())
}

// Cursors move through several runs together.
type Cursors []*Cursor

// Seek is Seek for each.
func (all Cursors) Seek(key Key) {
	for _, c := range all {
		c.Seek(key)
	}
}

// Least returns the last of the cursors that are at the least key, or nil if all have ended.
func (all Cursors) Least() (least *Cursor) {
	for _, c := range all {
		if c.Valid && (least == nil || c.Key.Compare(least.Key) <= 0) {
			least = c
		}
	}
	return least
}

// Last returns the last of the cursors that are at a key, or nil.
func (all Cursors) Last(key Key) (last *Cursor) {
	for _, c := range all {
		if c.At(key) {
			last = c
		}
	}
	return last
}

// Pass moves on those that are at a key.
func (all Cursors) Pass(key Key) {
	for _, c := range all {
		if c.At(key) {
			c.Next()
		}
	}
}

// Err returns the first error of any. It wraps ErrDamaged.
func (all Cursors) Err() error {
	for _, c := range all {
		if c.err != nil {
			return c.err
		}
	}
	return nil
}
