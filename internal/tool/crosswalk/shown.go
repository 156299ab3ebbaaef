package crosswalk

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/client"
)

// Shown is what dry runs of one word have shown: for the hash of each pair, the digest of what it would open.
// It goes by pairs, so it still holds for a file from which some rows have been deleted.
type Shown map[uint64]string

// ReadShown reads what Write wrote. If the file does not exist or is another user's, nothing has been shown.
func ReadShown(path string) (Shown, error) {
	shown := Shown{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return shown, nil
	} else if err != nil {
		return nil, err
	}
	return shown, json.Unmarshal(text, &shown)
}

// Write writes it for a later run.
func (s Shown) Write(w io.Writer) error { return json.NewEncoder(w).Encode(s) }

// Note takes a pair's result. That of a dry run has been shown, and a pair that has been saved is forgotten.
func (s Shown) Note(pair []string, r client.PairResult, dryRun bool) {
	switch {
	case r.Error != "":
	case dryRun:
		s[hashOf(pair)] = r.Seen
	default:
		delete(s, hashOf(pair))
	}
}

func (s Shown) has(pair []string) bool {
	_, shown := s[hashOf(pair)]
	return shown
}

// covers reports whether a pair may be saved after a new dry run with this result. One that had no earlier dry run may.
func (s Shown) covers(pair []string, r client.PairResult) bool {
	seen, shown := s[hashOf(pair)]
	return !shown || len(r.Opens) == 0 || r.Seen == seen
}

func hashOf(pair []string) uint64 {
	return xxh3.HashString(strings.Join(slices.Sorted(slices.Values(pair)), "\xff"))
}
