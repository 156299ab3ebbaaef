package picture

import "strings"

// names holds the names of a partition's things in a few long strings, so that
// the collector has no pointer to follow for each thing.
type names struct {
	chunks []string
	last   strings.Builder // its String is the last chunk
}

// A name is a place in names.
type name struct{ chunk, from, to uint32 }

func (all *names) add(text string) name {
	const chunkSize = 4096
	if all.chunks == nil || all.last.Cap()-all.last.Len() < len(text) {
		all.last.Reset()
		all.last.Grow(max(chunkSize, len(text)))
		all.chunks = append(all.chunks, "")
	}
	n := name{chunk: uint32(len(all.chunks) - 1), from: uint32(all.last.Len())}
	all.last.WriteString(text)
	n.to, all.chunks[n.chunk] = uint32(all.last.Len()), all.last.String()
	return n
}

func (all *names) text(n name) string { return all.chunks[n.chunk][n.from:n.to] }
