package run

import "encoding/binary"

// skipTo passes over the page's next entries for as long as they are of things before this one, which
// must not be before the cursor's. It spells none of their names. Next must follow.
func (c *Cursor) skipTo(thing string) {
	same := sharedBytes(c.Key.Thing, thing) // of the last name that was passed over
	if same == len(thing) {
		return
	}
	b, at := c.buffer[:c.end], c.next
	for at < len(b) {
		n, next := numberAt(b, at)
		if n&isNewThing != 0 {
			size, from := numberAt(b, next)
			if next = from + size; next > len(b) {
				break
			}
			if shared := n >> 2; shared <= same {
				rest, wanted, i := b[from:next], thing[shared:], 0
				for i < len(rest) && i < len(wanted) && rest[i] == wanted[i] {
					i++
				}
				if i == len(wanted) || i < len(rest) && rest[i] > wanted[i] {
					break
				}
				same = shared + i
			}
		}
		if n&isFact != 0 {
			word := 0
			if word, next = numberAt(b, next); word&1 != 0 {
				next += word >> 1
			}
		}
		size, body := numberAt(b, next+labelBytes)
		if body+size > len(b) {
			break
		}
		at = body + size
	}
	if at != c.next {
		// The next name takes from the last only what that shares with the thing.
		c.Key.Thing, c.body, c.next = thing, at, at
	}
}

// numberAt reads a number that is no more than a page's size can be. For a malformed one, next is beyond the bytes.
func numberAt(b []byte, at int) (n, next int) {
	if at < len(b) && b[at] < 0x80 {
		return int(b[at]), at + 1
	}
	return longNumberAt(b, at)
}

func longNumberAt(b []byte, at int) (n, next int) {
	if at < len(b) {
		if long, size := binary.Uvarint(b[at:]); size > 0 && long < 1<<30 {
			return int(long), at + size
		}
	}
	return 0, len(b) + 1
}
