package socket

import "context"

type segmentKey struct{}

// WithSegment asks whoever dials under ctx for TCP segments of at most so many bytes, each way. Zero is no limit.
func WithSegment(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, segmentKey{}, bytes)
}

// Segment returns what WithSegment asked for, or zero.
func Segment(ctx context.Context) int {
	bytes, _ := ctx.Value(segmentKey{}).(int)
	return bytes
}
