package run

// Each yields, for every key from where the cursors are, the last cursor that is at it.
// A cursor is compared with the others only once they have reached it, so runs that follow each other cost no more than one.
func (all Cursors) Each(yield func(*Cursor) bool) {
	reached := make([]bool, len(all))
	var running Cursors
	for next := all.Least(); next != nil; {
		from := next.Key
		running, next = running[:0], nil
		for i, c := range all {
			if reached[i] = c.Valid && (reached[i] || c.Key == from); reached[i] {
				running = append(running, c)
			} else if c.Valid && (next == nil || c.Key.Compare(next.Key) < 0) {
				next = c
			}
		}
		for c := running.FindLeast(); c != nil && (next == nil || c.Key.Compare(next.Key) < 0); c = running.FindLeast() {
			if !yield(c) {
				return
			}
			running.PassFound()
		}
	}
}
