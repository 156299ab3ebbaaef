package schedule

import (
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
)

// A light flight takes no stream. Were it counted, the two that start beside it would be recalled and started again with no pause.
func TestWhatStartsBesideAnOldLightFlightIsNotRecalled(t *testing.T) {
	s, now, limits := new(Scheduler), time.Unix(1000, 0), Limits{Links: []string{"only"}, Streams: 6, Records: 1000}
	s.Choked()
	s.Step(now, limits, free)
	job := Job{want(0, frontier.Bulk, 1, 100)}
	s.flights = []*Flight{
		{Job: job, Link: "only", rank: otherNews, began: now.Add(-2 * patience), Light: true},
		{Job: job, Link: "only", rank: otherNews, began: now},
		{Job: job, Link: "only", rank: otherBacklog, began: now},
	}
	if _, recall := s.Step(now, limits, free); len(recall) > 0 {
		t.Errorf("%d flights were recalled", len(recall))
	}
}
