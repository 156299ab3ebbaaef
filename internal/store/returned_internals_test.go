package store

import (
	"testing"
	"time"

	"entente/internal/frontier"
)

// Life names the store's present run.
func (s *Store) Life() frontier.Life { return s.life }

func TestADisksLivesAreInTheOrderInWhichTheyRan(t *testing.T) {
	right, fast := frontier.NewLife(time.Now(), 1), frontier.NewLife(time.Now().Add(time.Hour), 2)
	replies := map[string]holdsReply{"sealer": {Lives: []frontier.Life{fast, right}}, "peer": {Lives: []frontier.Life{right}}}
	if livedBefore(right, fast, "sealer", replies) {
		t.Error("a doubt on a fast clock excuses the loss of what was written after it")
	}
	if !livedBefore(fast, right, "sealer", replies) {
		t.Error("a doubt does not excuse the loss of what was written before it, on a fast clock")
	}
}

func TestALifeThatOnlyAPeerRemembersNeedNotBeOfAnEarlierDisk(t *testing.T) {
	lost, since := frontier.NewLife(time.Now(), 1), frontier.NewLife(time.Now().Add(time.Hour), 1)
	if livedBefore(since, lost, "sealer", map[string]holdsReply{"peer": {Lives: []frontier.Life{since}}}) {
		t.Error("a loss excuses a later life, whose store has not answered")
	}
}
