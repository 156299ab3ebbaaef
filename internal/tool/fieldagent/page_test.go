package fieldagent

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// losePageOf zeroes each page that has a thing's name, in the outbox and in its spare.
func losePageOf(t *testing.T, dir, thing string) {
	for _, name := range []string{databaseName, spareName} {
		spoil(t, dir, name, func(file []byte) []byte {
			for page := range slices.Chunk(file, os.Getpagesize()) {
				if bytes.Contains(page, []byte(thing)) {
					clear(page)
				}
			}
			return file
		})
	}
}

// sendPastALostPage has an agent send what is left of 300 closures, and returns how many were lost.
func sendPastALostPage(t *testing.T, store *pretendStore) (a *Agent, lost int) {
	dir := store.enrol(t)
	a = mustOpen(t, dir)
	mustAccept(t, a, keyedRoads(300)...)
	losePageOf(t, dir, "road/0150")
	must(t, a.Send(t.Context()))
	if lost = 300 - len(store.all()); lost <= 0 || lost == 300 {
		t.Fatalf("the damage lost %d of 300", lost)
	}
	return a, lost
}

func TestReportsOfALostPageAreSavedWhenHandedOverAgainWithTheirKeys(t *testing.T) {
	store := newStore(t)
	a, lost := sendPastALostPage(t, store)
	again := mustAccept(t, a, keyedRoads(300)...)
	must(t, a.Send(t.Context()))
	things := map[string]bool{}
	for _, s := range store.all() {
		things[s.Thing] = true
	}
	if len(things) != 300 {
		t.Errorf("%d were lost, %d were taken for accepted, and the network has %d of 300", lost, again, len(things))
	}
}

func TestALostPageIsToldOfThoughEveryOtherReportGetsAWarning(t *testing.T) {
	store := newStore(t)
	store.warning = "the time token is unusable"
	a, lost := sendPastALostPage(t, store)
	status := statusOf(t, a)
	tells := func(words string) bool {
		return slices.ContainsFunc(status.Notices, func(n Notice) bool { return strings.Contains(n.Text, words) })
	}
	if !tells(store.warning) || !tells(fmt.Sprint(lost, " were lost")) || status.Lost != uint64(lost) {
		t.Errorf("%d were lost, the status counts %d, and its %d notices end with %v", lost, status.Lost, len(status.Notices), status.Notices[max(0, len(status.Notices)-2):])
	}
}
