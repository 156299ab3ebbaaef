package query

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strings"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/rpc"
)

// A cursor is the unpadded base64url of a byte that names its format, then CBOR.
const (
	nameCursor    = 1
	rankCursor    = 2
	changesCursor = 3
	mergeCursor   = 8

	maxCursor = 64 << 10
)

func encodeCursor(format byte, v any) string {
	return base64.RawURLEncoding.EncodeToString(append([]byte{format}, wire.MustMarshal(v)...))
}

var errBadCursor = fmt.Errorf("%w: cursor: not one that this call returned; leave it out to start again", rpc.ErrRefused)

// decodeCursor returns nil for the empty cursor.
func decodeCursor[T any](format byte, cursor string) (*T, error) {
	if cursor == "" {
		return nil, nil
	}
	if len(cursor) > maxCursor {
		return nil, errBadCursor
	}
	v := new(T)
	b, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(b) == 0 || b[0] != format || wire.Unmarshal(b[1:], v) != nil {
		return nil, errBadCursor
	}
	return v, nil
}

func pageSize(limit, byDefault int) (int, error) {
	if limit < 0 || limit > MaxLimit {
		return 0, fmt.Errorf("%w: limit: must be from 1 to %d", rpc.ErrRefused, MaxLimit)
	}
	return cmp.Or(limit, byDefault), nil
}

func compareKeys(a, b answer.Key) int {
	if c := strings.Compare(a.Thing, b.Thing); c != 0 {
		return c
	}
	return strings.Compare(a.Attribute, b.Attribute)
}

// filled returns items, or an empty list for nil, so that JSON has no null list.
func filled[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
