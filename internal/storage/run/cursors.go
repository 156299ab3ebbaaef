package run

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

// FindLeast is Least, and sets Found in each cursor, so that no key need be compared again.
func (all Cursors) FindLeast() (least *Cursor) {
	for i, c := range all {
		order := -1
		if !c.Valid {
			order = 1
		} else if least != nil {
			order = c.Key.Compare(least.Key)
		}
		if c.Found = order <= 0; c.Found {
			least = c
		}
		for k := 0; order < 0 && k < i; k++ {
			all[k].Found = false
		}
	}
	return least
}

// Find is Find for each. It returns the last that is at the key, or nil.
func (all Cursors) Find(key Key) (last *Cursor) {
	for _, c := range all {
		if c.Find(key) {
			last = c
		}
	}
	return last
}

// PassFound moves on those that are Found.
func (all Cursors) PassFound() {
	for _, c := range all {
		if c.Found {
			c.Next()
		}
	}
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

// After is Pass and then Least, for the key of the cursor that Least gave. It returns nil after an error.
func (all Cursors) After(least *Cursor) *Cursor {
	if len(all) == 1 {
		if least.Next(); least.Valid {
			return least
		}
		return nil
	}
	for _, c := range all {
		if c != least && c.Valid && c.Key == least.Key {
			c.Next()
		}
	}
	if least.Next(); all.Err() != nil {
		return nil
	}
	return all.Least()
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
