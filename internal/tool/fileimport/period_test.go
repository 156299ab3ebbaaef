package fileimport_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// shipped returns an example mapping, with the second of each pair of texts for the first.
func shipped(t *testing.T, name string, pairs ...string) *mapping.Mapping {
	t.Helper()
	text, err := os.ReadFile("../../../examples/mappings/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	return load(t, strings.NewReplacer(pairs...).Replace(string(text)))
}

// zones returns a WZDx feed, made some hours ago, of one closure. Its time comes after its rows.
func zones(made, start, end int, more string) string {
	return fmt.Sprintf(`{"features": [{"id": "A", "geometry": null, "properties": {"start_date": %q, "end_date": %q, "vehicle_impact": "all-lanes-closed"%s,
		"core_details": {"event_type": "work-zone", "road_names": ["Mill Road"], "direction": "northbound"}}}], "feed_info": {"update_date": %q}}`,
		ago(start), ago(end), more, ago(made))
}

func TestAWorkZoneClosesItsRoadOnlyWhileItIsInForce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		feed   string
		closed bool
	}{
		"under way":                  {zones(1, 5, -5, ""), true},
		"over":                       {zones(1, 9, 5, ""), false},
		"planned":                    {zones(1, -5, -9, ""), false},
		"cancelled":                  {zones(1, 5, -5, `, "event_status": "cancelled"`), false},
		"completed early":            {zones(1, 5, -5, `, "event_status": "completed"`), false},
		"active past its end":        {zones(1, 9, 5, `, "event_status": "active"`), true},
		"pending past its start":     {zones(1, 5, -5, `, "event_status": "pending"`), true},
		"verified to end later":      {zones(1, 5, -5, `, "is_end_date_verified": true`), true},
		"begun since the feed's day": {zones(30, 5, -5, ""), true},
		"ended since the feed's day": {zones(30, 40, 5, ""), true},
	} {
		got := said(t, write(t, "feed", c.feed), fileimport.Options{Mapping: shipped(t, "wzdx")})
		if strings.Contains(got, "all-lanes-closed") != c.closed || !strings.Contains(got, `road="Mill Road"`) {
			t.Errorf("%s gave\n%s", name, got)
		}
	}
}

func TestARoadEventHasTheStateOfItsWorstRoadWhileItIsInForce(t *testing.T) {
	t.Parallel()
	const closed, active = `{"state": "CLOSED"}`, `"status": "ACTIVE"`
	const lastWeek = `"recurring_schedules": [{"start_date": %q, "end_date": %q}]`
	local := func(hours int) string { return ago(hours)[:len("2027-01-31T14:30")] }
	day := func(days int) string { return ago(24 * days)[:len(time.DateOnly)] }
	schedule := func(format string, times ...any) string {
		return active + `, "schedule": {` + fmt.Sprintf(format, times...) + "}"
	}
	for name, c := range map[string]struct{ roads, more, want string }{
		"both ways":              {closed + "," + closed, active, "CLOSED"},
		"one way":                {`{"state": "ALL_LANES_OPEN"}, {"state": null}, {"state": "closed"}`, active, "CLOSED"},
		"narrowed":               {`{"state": "ALL_LANES_OPEN"}, {"state": "SOME_LANES_CLOSED"}`, active, "SOME_LANES_CLOSED"},
		"no states":              {`{"state": null}, {"state": null}`, active, ""},
		"archived":               {closed, `"status": "ARCHIVED"`, ""},
		"until further notice":   {closed, schedule(`"intervals": ["%s/%s", "%s/"]`, local(90), local(80), local(70)), "CLOSED"},
		"next week":              {closed, schedule(`"intervals": ["%s/%s"]`, local(-170), local(-180)), ""},
		"last week":              {closed, schedule(`"intervals": ["%s/%s"]`, local(180), local(170)), ""},
		"now, in another zone":   {closed, schedule(`"intervals": ["%s/%s"]`, local(-9), local(-11)), "CLOSED"},
		"daily, until today":     {closed, schedule(`"recurring_schedules": [{"start_date": %q, "end_date": %q}]`, day(9), day(0)), "CLOSED"},
		"daily, with no end":     {closed, schedule(`"recurring_schedules": [{"start_date": %q, "end_date": %q}, {"start_date": %[2]q}]`, day(9), day(5)), "CLOSED"},
		"on a day more":          {closed, schedule(lastWeek+`, "exceptions": ["%s", "%s 00:00-11:00 11:00-24:00"]`, day(9), day(5), day(7), day(0)), "CLOSED"},
		"overnight, a day early": {closed, schedule(lastWeek+`, "exceptions": ["%s 23:59-23:59"]`, day(-5), day(-9), day(1)), "CLOSED"},
		"not on a day more":      {closed, schedule(lastWeek+`, "exceptions": ["%s", "%s 09:00-17:00"]`, day(9), day(5), day(0), day(4)), ""},
		"daily, from next month": {closed, schedule(`"recurring_schedules": [{"start_date": %q}]`, day(-30)), ""},
	} {
		feed := fmt.Sprintf(`{"events": [{"id": "A", "updated": %q, "event_type": "INCIDENT", "severity": "MAJOR", "roads": [%s], %s}]}`, ago(1), c.roads, c.more)
		got := said(t, write(t, "feed", feed), fileimport.Options{Mapping: shipped(t, "open511"), AsOf: fileimport.Now})
		_, state, _ := strings.Cut(got, `road_state="`)
		if state, _, _ = strings.Cut(state, `"`); state != c.want || !strings.Contains(got, "INCIDENT") {
			t.Errorf("%s gave\n%s", name, got)
		}
	}
	feed := `{"events": [{"id": "A", "status": "ACTIVE", "updated": null, "event_type": null, "severity": null, "roads": [{"state": "ALL_LANES_OPEN"}, {"state": "SHUT"}]}]}`
	if got := said(t, write(t, "feed", feed), fileimport.Options{Mapping: shipped(t, "open511"), AsOf: fileimport.Now}); !strings.Contains(got, `roads.state: "SHUT" is not one of`) {
		t.Errorf("a state that the standard lacks gave %s", got)
	}
}

func TestANumberThatMeansBlankDoesSoInAnySpelling(t *testing.T) {
	t.Parallel()
	for _, blank := range []string{`"-9999"`, `-9999.0`} {
		m := statusMapping + "[file]\ndecimal = '.'\nblank = [" + blank + "]\n"
		for _, file := range []string{
			"id,status,beds\na,closed,-9999.00\n", "id,status,beds\na,closed,\"−9,999\"\n", `[{"id": "a", "status": "closed", "beds": -9.999e3}]`,
			workbookOf(t, "#,##0.0;(#,##0.0)", sheetOf(sheetHead, "a|closed|=-9999")),
		} {
			if got := reading(t, m, file); got != "a status=closed" {
				t.Errorf("with the blank %s, %.50q gave %q", blank, file, got)
			}
		}
	}
}
