package fileimport_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

func (f feed) closures() feed {
	return f.bridges().with(`gone = "closed"`, `gone = "open"`, `type = "text"`, "values = ['closed', 'open']")
}

func closing(ids ...string) (rows []string) {
	for _, id := range ids {
		rows = append(rows, rowOf(id, "closed", ""))
	}
	return rows
}

func (f feed) polls(rows ...string) {
	f.Helper()
	if err := f.poll(answered{body: listOf(rows)}); err != nil {
		f.Fatal(err)
	}
}

func TestAWrongListIsRefusedAtEachVisit(t *testing.T) {
	t.Parallel()
	story := func(f feed) {
		f = f.closures()
		for visit := range 3 {
			f.polls(closing("A", "B", "C")...)
			if err := f.poll(answered{body: listOf(closing("X", "Y", "Z"))}); !errors.Is(err, fileimport.ErrOtherList) || !f.factOf("A").Hazard {
				f.Fatalf("visit %d gives %v, and the closure is %v", visit, err, f.factOf("A").Value)
			}
		}
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){"another list": story})
}

func TestAPollThatMayHaveAClosureLeavesNoRoadClear(t *testing.T) {
	t.Parallel()
	stands := func(a answered) func(feed) {
		return func(f feed) {
			f = f.closures()
			f.polls(closing("A", "B", "C")...)
			if err := f.poll(a); err == nil || !f.factOf("C").Hazard {
				f.Errorf("the poll gives %v, and C is %v", err, f.factOf("C").Value)
			}
		}
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"shifted cells": stands(answered{body: listOf(append(closing("A", "B"), rowOf("closed", "flood", "")))}),
		"a cut row":     stands(answered{body: "id,status,beds,note,start\nA,closed,,,\nB,clo,,,", whole: true}),
		"a slow Date": func(f feed) {
			f = f.closures()
			f.polls(closing("A", "B")...)
			f.polls(closing("B")...)
			if err := f.poll(answered{body: listOf(closing("A", "B")), header: "Date: " + hoursAgo(1).Format(http.TimeFormat)}); f.factOf("A").Clear {
				f.Errorf("the poll gives %v, and A is clear", err)
			}
			if f.polls(closing("B")...); !f.factOf("A").Clear {
				f.Errorf("after a fresh list, A is %+v", f.factOf("A").Summary)
			}
		},
		"a newer wrong row": func(f feed) {
			f = f.closures().with(`zone = "UTC"`, "zone = 'UTC'\ncolumn = 'start'")
			f.polls(rowOf("A", "open", ago(3)))
			if err := f.poll(answered{body: listOf([]string{rowOf("A", "Flooded", ago(1))})}); f.factOf("A").Clear {
				f.Errorf("the poll gives %v, and A is clear", err)
			}
		},
	})
}

func TestAHealthyPollCallsOffPlans(t *testing.T) {
	t.Parallel()
	var plans []string
	for i := range 20 {
		plans = append(plans, rowOf(fmt.Sprint("P", strings.Repeat("x", i)), "closed", ago(-5)))
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"that first came on a page": func(f feed) {
			f = f.works()
			if f.poll(answered{body: listOf(plans), header: "Link: </2>; rel=next"}) == nil {
				f.Fatal("a page has passed")
			}
			f.polls(plans...)
			f.polls(append(closing("A"), plans[3:]...)...)
		},
		"of a list that was refused": func(f feed) {
			f = f.works()
			f.polls(closing("A", "B", "C")...)
			if f.poll(answered{body: listOf(append(closing("X"), plans...))}) == nil {
				f.Fatal("another list has passed")
			}
			f.polls(closing("A", "B", "C")...)
		},
		"with nothing in force": func(f feed) {
			f = f.works()
			f.polls(plans...)
			f.polls(plans[1:]...)
		},
	})
}
