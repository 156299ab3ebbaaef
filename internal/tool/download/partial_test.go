package download

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

const layerAt = "/rest/services/Roads/FeatureServer/0"

func TestWhatShowsThatAListLacksRows(t *testing.T) {
	for _, c := range []struct {
		path, header, body string
		rows               int
		want               string
	}{
		{rows: 30},
		{rows: 100}, // see MayBeCapped
		{rows: 1000, want: "exactly 1000"},
		{rows: 1000, header: "X-Total-Count: 1000"},
		{rows: 30, header: "X-Total-Count: 31", want: "count 31"},
		{rows: 30, header: "Content-Range: 0-29/90", want: "count 90"},
		{rows: 30, header: `Link: </a,b>; rel="self", </2>; title=x; rel="last next"`, want: "another page"},
		{rows: 30, header: `Link: </next>; rel=alternate`},
		{rows: 30, path: "?$limit=30", want: "the most"},
		{rows: 30, path: "?$limit=31"},
		{rows: 1000, path: layerAt, body: `{"features":[]}`},
		{rows: 1, body: `{"exceededTransferLimit":true,"features":[{}]}`, want: "same page"},
	} {
		list, err := fetch(t, c.path, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			if name, value, given := strings.Cut(c.header, ": "); given {
				w.Header().Set(name, value)
			}
			fmt.Fprint(w, cmp.Or(c.body, "[]"))
		})
		if got := list.Lacks(c.rows); err != nil || !strings.Contains(got, c.want) || (got == "") != (c.want == "") || list.MayBeCapped(c.rows) != (c.rows == 100) {
			t.Errorf("%+v gives %q, %v", c, got, err)
		}
	}
}

func TestACopysAge(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	date := func(ago time.Duration) []string { return []string{now.Add(-ago).UTC().Format(http.TimeFormat)} }
	for want, headers := range map[time.Duration][]http.Header{
		0:                {{}, {"Age": {"0"}}, {"Age": {"-5"}}, {"Date": date(20 * time.Second)}, {"Date": date(-time.Hour)}},
		61 * time.Second: {{"Age": {"60"}}, {"Age": {"60, 2"}, "Date": date(0)}},
		time.Hour:        {{"Date": date(time.Hour)}, {"Age": {"60"}, "Date": date(time.Hour)}},
	} {
		for _, h := range headers {
			if got := ageOf(h, now); got != want {
				t.Errorf("%v gives %v, want %v", h, got, want)
			}
		}
	}
}

// A thinned layer has nine rows in pages of three, of which its filter hides some after each page has been cut.
func thinned(hidden ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("resultOffset"))
		switch rows := strings.Split("123456789", ""); {
		case !strings.HasSuffix(r.URL.Path, "/query"):
			fmt.Fprint(w, `{"maxRecordCount":3,"editingInfo":{"lastEditDate":1600000000000}}`)
		case r.FormValue("returnCountOnly") == "true":
			fmt.Fprint(w, `{"count":5}`)
		default:
			some := slices.DeleteFunc(rows[from:from+3], func(row string) bool { return slices.Contains(hidden, row) })
			fmt.Fprintf(w, `{"exceededTransferLimit":%v,"features":[%s]}`, from < 6, strings.Join(some, ","))
		}
	}
}

func TestAFilteredLayerIsReadPastItsEmptyPages(t *testing.T) {
	list, err := fetch(t, layerAt+"/query?geometry=1,1,2,2", time.Minute, thinned("3", "4", "5", "6"))
	if rows := gjson.GetBytes(list.Body, "features").Raw; err != nil || rows != "[1,2,7,8,9]" || list.Lacks(5) != "" {
		t.Errorf("it has %s, and %q, %v", rows, list.Lacks(5), err)
	}
	if list, err = fetch(t, layerAt+"/query?geometry=1,1,2,2", time.Minute, thinned("2", "3", "4", "5", "6")); err != nil || !strings.Contains(list.Lacks(4), "counts") {
		t.Errorf("with fewer rows than it counts, it gives %q, %v", list.Lacks(4), err)
	}
	if _, err = fetch(t, layerAt+"/query?where=A+LIKE+'Kent%'", time.Minute, thinned()); err == nil || !strings.Contains(err.Error(), "%25") {
		t.Errorf("a filter that would be dropped gives %v", err)
	}
}

func TestACachesRowsDoNotTakeALayersNewDate(t *testing.T) {
	edited, asked := time.Now().Add(-time.Minute), map[string]bool{}
	for range 2 {
		list, err := fetch(t, layerAt, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			if asked[r.URL.String()] {
				t.Errorf("a cache could answer %s", r.URL)
			}
			if asked[r.URL.String()] = true; !strings.HasSuffix(r.URL.Path, "/query") {
				fmt.Fprintf(w, `{"editingInfo":{"lastEditDate":%d}}`, edited.UnixMilli())
				return
			}
			w.Header().Set("Age", "3600") // this one ignores the query
			fmt.Fprintf(w, `{"exceededTransferLimit":%v,"features":[1%s]}`, r.FormValue("resultOffset") == "", r.FormValue("resultOffset"))
		})
		if err != nil || !list.Published.Before(edited.Add(-30*time.Minute)) || !strings.Contains(list.Lacks(2), "cache") {
			t.Errorf("it is dated %v, and gives %q, %v", list.Published, list.Lacks(2), err)
		}
	}
}
