package answer

// MostFactsInRow is how many of a thing's facts a Row is sure to have. If it has more, the thing may have others still.
const MostFactsInRow = 1000

// A Row is a thing with its facts. Its own Summary is the fact that tells most of danger, and is clear only if no other leaves room for any.
type Row struct {
	Summary
	Facts []Summary
}
