package download

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

func fetch(t *testing.T, path string, patience time.Duration, serve http.HandlerFunc) (List, error) {
	server := httptest.NewServer(serve)
	defer server.Close()
	return Fetcher{MaxBytes: 1 << 20, Patience: patience}.Whole(t.Context(), server.URL+path)
}

func TestWhatIsNoWholeListIsRefusedWithItsCause(t *testing.T) {
	for want, serve := range map[string]http.HandlerFunc{
		"did not finish": func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, "id,status\n")
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		},
		"cut short": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
			fmt.Fprint(w, "id,status\n")
		},
		"redirected": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, "/login?key=hidden", http.StatusFound)
		},
		"503":      func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "[]", http.StatusServiceUnavailable) },
		"206":      func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "[]", http.StatusPartialContent) },
		"web page": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "\n<!DOCTYPE html><p>Back soon") },
		"larger":   func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2<<20)) },
		"error 498": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"error":{"code":498,"message":"Invalid token"}}`)
		},
		"EOF": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		patience := time.Minute
		if want == "did not finish" {
			patience = 50 * time.Millisecond
		}
		if _, err := fetch(t, "/list?key=hidden", patience, serve); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
	if err := (Fetcher{}).Check("http://roads.example/list"); err == nil {
		t.Error("plain http is trusted")
	}
}

// A layer has pages of two rows. It deletes its first row after some call.
func layer(dated bool, deleteAfter int) http.HandlerFunc {
	rows, calls, edited := []string{"1", "2", "3", "4", "5"}, 0, 1_800_000_000_000
	return func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("resultOffset"))
		if strings.HasSuffix(r.URL.Path, "/query") && r.FormValue("where") == "1=1" && r.FormValue("orderByFields") == "FID" {
			to := min(from+2, len(rows))
			fmt.Fprintf(w, `{"properties":{"exceededTransferLimit":%v},"crs":"x","features":[%s]}`, to < len(rows), strings.Join(rows[from:to], ","))
		} else if dated {
			fmt.Fprintf(w, `{"objectIdField":"FID","editingInfo":{"lastEditDate":%d}}`, edited)
		} else {
			fmt.Fprint(w, `{"fields":[{"name":"FID","type":"esriFieldTypeOID"}]}`)
		}
		if calls++; calls == deleteAfter {
			rows, edited = rows[1:], edited+1
		}
	}
}

func TestNoRowIsMissedBetweenTwoPages(t *testing.T) {
	for _, dated := range []bool{true, false} {
		for deleteAfter := range 8 {
			list, err := fetch(t, "/rest/services/Roads/FeatureServer/0", time.Minute, layer(dated, deleteAfter))
			if lacks := list.Lacks(5); deleteAfter > 0 && strings.Contains(lacks, "changed between") {
				continue
			} else if lacks != "" {
				t.Errorf("dated %v, with a row deleted after call %d: %s", dated, deleteAfter, lacks)
			}
			rows := gjson.GetBytes(list.Body, "features").Raw
			if err != nil || !slices.Contains([]string{"[1,2,3,4,5]", "[2,3,4,5]"}, rows) || strings.Contains(string(list.Body), "exceeded") || list.Published.IsZero() == dated {
				t.Errorf("dated %v, with a row deleted after call %d: %s of %v, %v", dated, deleteAfter, list.Body, list.Published, err)
			}
		}
	}
}
