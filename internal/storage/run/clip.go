package run

// Clips are bodies that are kept as they were written, which is a tenth of their size as claims.
// They outlast their runs. The zero value is empty. Once no more are added, they are safe for concurrent use.
type Clips struct {
	sources []*Cursor
	chunks  [][]byte
	size    int
}

// A Clip finds one of the Clips.
type Clip struct {
	source, chunk, at, end uint32
}

// Size returns the bytes of the bodies.
func (all *Clips) Size() int { return all.size }

// Size returns the bytes of the clip.
func (c Clip) Size() int { return int(c.end - c.at) }

// Reset forgets every clip, and keeps some of their room.
func (all *Clips) Reset() {
	all.chunks, all.size = all.chunks[max(0, len(all.chunks)-1):], 0
	for i := range all.chunks {
		all.chunks[i] = all.chunks[i][:0]
	}
}

// Add keeps what is left of a body, or of a part, that a cursor is at. A failure is the cursor's error.
func (all *Clips) Add(c *Cursor, rest Reader) Clip {
	size := rest.end - rest.at
	source := len(all.sources) - 1
	for source >= 0 && all.sources[source].run != c.run {
		source--
	}
	if source < 0 {
		c.LoadTellers()
		source, all.sources = len(all.sources), append(all.sources, new(Cursor))
		all.sources[source].readAs(c)
	}
	last := len(all.chunks) - 1
	if last < 0 || len(all.chunks[last])+size+slack > cap(all.chunks[last]) {
		const least, most = 512, 16 << 10
		last, all.chunks = last+1, append(all.chunks, make([]byte, 0, max(size+slack, min(max(all.size, least), most))))
	}
	at := len(all.chunks[last])
	all.chunks[last], all.size = append(all.chunks[last], c.buffer[rest.at:rest.end]...), all.size+size
	return Clip{uint32(source), uint32(last), uint32(at), uint32(at + size)}
}

// A ClipReader reads one clip at a time. The zero value is ready.
type ClipReader struct{ cursor Cursor }

// Body returns a reader of a clip, which is valid until the next call.
func (r *ClipReader) Body(all *Clips, clip Clip) Reader {
	r.cursor.readAs(all.sources[clip.source])
	r.cursor.buffer = all.chunks[clip.chunk][:clip.end+slack]
	return Reader{&r.cursor, int(clip.at), int(clip.end)}
}

// Err returns the first error of any body. It wraps ErrDamaged.
func (r *ClipReader) Err() error { return r.cursor.err }
