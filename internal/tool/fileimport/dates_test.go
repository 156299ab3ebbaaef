package fileimport_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"example.org/entente/internal/tool/fileimport"
)

func TestAFormulaReadsTheClockInTheMappingsZone(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Asia/Tokyo", "America/Vancouver", "Pacific/Kiritimati"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for hours, shows := range map[time.Duration]string{-2: "closed", 2: "open"} {
			_, offset := time.Now().In(zone).Zone()
			closes := time.Now().Add(hours*time.Hour + time.Duration(offset)*time.Second).UTC()
			book := excelize.NewFile()
			var saved strings.Builder
			if err := errors.Join(
				book.SetSheetRow("Sheet1", "A1", &[]any{"id", "status", "beds", "closes"}),
				book.SetSheetRow("Sheet1", "A2", &[]any{"a", "open", 1, closes}),
				book.SetCellFormula("Sheet1", "C2", `IF(NOW()>=D2,0,1)`),
				book.Write(&saved),
			); err != nil {
				t.Fatal(err)
			}
			got := reading(t, strings.Replace(statusMapping, "UTC", name, 1), saved.String())
			if strings.Contains(got, "may be out of date") != (shows == "closed") {
				t.Errorf("in %s, what closes in %d hours gave %q", name, hours, got)
			}
		}
	}
}

func TestAWorkZoneFeedIsAsOldAsItsSources(t *testing.T) {
	t.Parallel()
	stories := map[string]func(feed){}
	for _, info := range []string{"feed_info", "road_event_feed_info"} {
		for _, sources := range [][]int{{}, {1}, {68}, {2, 68, 1}} {
			stories[fmt.Sprint(info, sources)] = func(f feed) {
				oldest, dated := 1, []string{`{"organization_name": "Undated"}`}
				for _, hours := range sources {
					oldest, dated = max(oldest, hours), append(dated, fmt.Sprintf(`{"update_date": %q}`, ago(hours)))
				}
				text := strings.Replace(zones(1, 90, -5, ""), `"feed_info": {`, fmt.Sprintf(`%q: {"data_sources": [%s], `, info, strings.Join(dated, ",")), 1)
				name := fmt.Sprintf("%s-%d-%d", info, len(sources), oldest)
				file, err := fileimport.Open(f.Context(), write(f, "feed", text), fileimport.Options{Mapping: shipped(f.T, "wzdx", `feed = "wzdx"`, `feed = "`+name+`"`, "wzdx-", name+"-")})
				if err != nil {
					f.Fatal(err)
				}
				defer file.Close()
				if _, err := file.Send(f.Context(), f.day); err != nil {
					f.Fatal(err)
				}
				fact, err := f.here.Fact(f.Context(), "road-event/"+name+"-A", "vehicle_impact")
				if err != nil {
					f.Fatal(err)
				}
				// It covers the oldest source, and the time at which the feed was generated.
				in := fact.Inputs[0]
				if early := hoursAgo(float64(oldest)).Sub(*in.Earliest); early < 0 || early > 5*time.Minute || in.Latest.Before(hoursAgo(1)) {
					f.Errorf("its stamp is from %v to %v", in.Earliest, in.Latest)
				}
			}
		}
	}
	newRoom(t).tell(t, stories, outside)
}
