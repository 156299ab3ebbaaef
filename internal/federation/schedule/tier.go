package schedule

// A job of pieces has between these bytes, however little has been measured. It comes while the links are
// cold, and jobs sized by what those have carried would keep them so. A larger one would outlast the rest on a stream that is unlucky.
const leastPieces, mostPieces = 128 << 10, 512 << 10

// pieceBytes returns the size of a job of some rank that isSummary, for so many streams.
func (s *Scheduler) pieceBytes(r rank, streams int) int64 {
	bytes, least := s.lines[r].bytes, int64(leastPieces)
	switch r {
	case urgentRows:
		// It is dealt out in one round, since a second would cost a round trip and then have the other tiers beside it.
		least /= 4
		for _, f := range s.flights {
			if f.rank == r {
				bytes += max(f.size.Bytes-f.Bytes(), 0)
			}
		}
	case hazardRows:
		bytes += s.lines[otherRows].bytes
	}
	// Jobs shrink toward the end, so that the streams finish together.
	return min(max(bytes/int64(streams), least), mostPieces)
}
