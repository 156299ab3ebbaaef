package run

import (
	"cmp"
	"encoding/binary"
)

// A Cursor moves forward through a run, which its user holds. It begins before the
// first entry. After an error it is past the last.
type Cursor struct {
	// Of the entry that it is at, if it is Valid. The key's strings last for good.
	Key   Key
	Label uint64
	Valid bool
	// Found says that it is at the key that Find or FindLeast was last about.
	Found bool

	run   *Run
	keep  bool
	head  *head // nil until it first moves
	roll  roll  // empty until a teller is read
	names names // see LoadTellers
	page  int
	err   error

	section   *pages // of the index; nil until one is needed
	sectionAt int    // its number

	buffer          []byte // some pages, and slack
	bufferAt        int    // its offset in the run
	body, next, end int    // in the buffer: the entry's body, the next entry, and the end of the page
	room            []byte // for reading into
	borrows         bool   // see Sweep
	borrowed        *[mostAhead]byte
	streak          int // pages that were read in turn

	texts  arena
	extras []Extra
}

// Scan returns a cursor that leaves no page in the cache.
func (r *Run) Scan() *Cursor { return &Cursor{run: r} }

// Lookup returns a cursor for a few entries, whose pages may be wanted again.
func (r *Run) Lookup() *Cursor { return &Cursor{run: r, keep: true} }

// Body returns a reader of the entry's body, which is valid until the cursor moves.
func (c *Cursor) Body() Reader { return Reader{c, c.body, c.next} }

// Size returns the bytes of the entry's body.
func (c *Cursor) Size() int { return c.next - c.body }

// At reports whether the cursor is at an entry with this key.
func (c *Cursor) At(key Key) bool { return c.Valid && c.Key == key }

func (c *Cursor) fail(err error) { c.err, c.Valid = cmp.Or(c.err, err), false }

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
	if page := c.pageOf(key); page != c.page {
		c.turnTo(page)
	}
	for c.Next(); c.Valid; c.Next() {
		if order := c.Key.Compare(key); order >= 0 {
			return order == 0
		}
		c.skipTo(key.Thing)
	}
	return false
}

func (c *Cursor) turnTo(page int) {
	if c.streak++; page != c.page+1 {
		c.streak = 0
	}
	if c.page, c.body, c.next, c.end = page, 0, 0, 0; page >= c.head.index.pages {
		return
	}
	i, ok := c.sectionOf(page)
	if !ok {
		return
	}
	at := c.section.extent(i)
	var err error
	if c.keep && c.run.Saved() {
		c.bufferAt = at.At
		c.buffer, err = cached(c.run, &c.run.dir.pages, at.At, func() ([]byte, int, error) {
			b, err := c.run.read(at)
			return b, len(b), err
		})
	} else {
		err = c.readAhead(at)
	}
	if err != nil {
		c.fail(err)
		return
	}
	c.next = at.At - c.bufferAt
	c.end = c.next + at.Size
}

const mostAhead = 16*pageSize + slack

// readAhead gets a page into the buffer. The more that have been read in turn, the more it reads at once.
func (c *Cursor) readAhead(page extent) (err error) {
	if page.At+page.Size+slack > c.bufferAt+len(c.buffer) {
		size := max(page.Size, min(c.borrowRoom()*pageSize, mostAhead-slack, c.head.tellers.At-page.At))
		c.bufferAt = page.At
		if c.buffer, err = c.run.readAt(page.At, size+slack, &c.room); err != nil {
			return err
		}
	}
	return c.run.check(page, c.buffer[page.At-c.bufferAt:])
}

// Next moves to the next entry. The cursor must have been placed by Seek.
func (c *Cursor) Next() {
	if c.Found = false; c.next >= c.end && c.page < c.head.index.pages {
		c.turnTo(c.page + 1)
	}
	if c.Valid = c.next < c.end && c.err == nil; !c.Valid {
		return
	}
	if c.nextIfShort() {
		return
	}
	in := Reader{c, c.next, c.end}
	n := in.Number()
	if n&isNewThing != 0 {
		c.Key.Thing = c.texts.join(c.Key.Thing[:min(n>>2, uint64(len(c.Key.Thing)))], in.take(in.Number()))
	}
	if c.Key.Fact, c.Key.Attribute = n&isFact != 0, ""; c.Key.Fact {
		c.Key.Attribute = in.Word()
	}
	c.Label = in.fixed(labelBytes) << (64 - 8*labelBytes)
	size := len(in.take(in.Number()))
	c.body, c.next = in.at-size, in.at
}

// Find is Seek, and sets Found.
func (c *Cursor) Find(key Key) bool {
	found := c.Seek(key)
	c.Found = found
	return found
}

// Leave is Next, unless that would read a page which the next Seek may pass over.
func (c *Cursor) Leave() {
	if c.Found = false; c.next < c.end {
		c.Next()
	}
}

// nextIfShort is Next for an entry whose numbers take a byte each, as nearly all do. It reports whether this was one.
func (c *Cursor) nextIfShort() bool {
	b, at := c.buffer[:c.end+slack], c.next
	n, name, word := b[at], 0, uint8(0)
	if at++; n&isNewThing != 0 {
		name = at + 1
		if at += 1 + int(b[at]); at > c.end || b[name-1] >= 0x80 {
			return false
		}
	}
	endOfName := at
	if n&isFact != 0 {
		word, at = b[at], at+1
	}
	if at+labelBytes >= c.end {
		return false
	}
	label := binary.LittleEndian.Uint64(b[at:])
	size := uint8(label >> (8 * labelBytes))
	body := at + labelBytes + 1
	if (n|size|word|word<<7)&0x80 != 0 || body+int(size) > c.end || int(word>>1) >= len(c.head.words) || int(n>>2) > len(c.Key.Thing) {
		return false
	}
	if name > 0 {
		c.Key.Thing = c.texts.join(c.Key.Thing[:n>>2], b[name:endOfName])
	}
	if c.Key.Fact, c.Key.Attribute = n&isFact != 0, ""; c.Key.Fact {
		c.Key.Attribute = c.head.words[word>>1]
	}
	c.Label, c.body, c.next = label<<(64-8*labelBytes), body, body+int(size)
	return true
}

// Overlook may have the next move pass over some of the thing's facts: those whose bodies
// begin with none of some marks. The entry's own body is then lost.
func (c *Cursor) Overlook(marks uint8) {
	const size, body = 2 + labelBytes, 3 + labelBytes // in an entry whose numbers are short
	b, at := c.buffer, c.next
	for at+body < c.end {
		e := (*[body + 1]byte)(b[at:])
		if e[0] != isFact || (e[1]|e[1]<<7|e[size])&0x80 != 0 || e[body]&marks != 0 || at+body+int(e[size]) > c.end {
			break
		}
		at += body + int(e[size])
	}
	c.body, c.next = at, at
}
