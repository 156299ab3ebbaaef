package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
)

// ID returns what a later backup calls this one by. Each file has a key of its own, so no two share an ID.
// It is empty for format 1, which has no key.
func (l Label) ID() string {
	if l.Key == nil {
		return ""
	}
	sum := sha256.Sum256(l.Key)
	return hex.EncodeToString(sum[:16])
}

// Ending reads a backup to its signed end. It returns an archive of its last entry alone, which is
// the inventory that a store needs in order to add to it. It needs no key.
func Ending(r io.Reader) ([]byte, error) {
	a, err := NewReader(r)
	var last Frame
	for err == nil {
		var f Frame
		if f, err = a.NextFrame(); err == nil {
			last = f
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	} else if a.Label.Key == nil || a.Label.For != "" || a.Label.Salvaged {
		return nil, errors.New("nothing can be added to it: it is no backup, or is in format 1")
	}
	if _, err := a.Maker(); err != nil {
		return nil, err
	}
	return Part(a.Label, []Frame{last}), nil
}

// Opening returns an archive of what a backup has before its first block and its inventory, which is chiefly its documents. It needs no key.
func Opening(r io.Reader) ([]byte, error) {
	a, err := NewReader(r)
	if err != nil {
		return nil, err
	}
	var frames []Frame
	f, end := a.NextFrame()
	for ; end == nil && !f.IsBlock(); f, end = a.NextFrame() {
		frames = append(frames, f)
	}
	if errors.Is(end, io.EOF) && len(frames) > 0 {
		frames = frames[:len(frames)-1]
	}
	return Part(a.Label, frames), nil
}
