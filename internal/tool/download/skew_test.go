package download

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestASlowClockOrAProxyLeavesALayerWhole(t *testing.T) {
	for name, value := range map[string]string{"Date": time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat), "Age": "1"} {
		list, err := fetch(t, layerAt, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(name, value)
			fmt.Fprintf(w, `{"exceededTransferLimit":%v,"features":[1%s]}`, r.FormValue("resultOffset") == "", r.FormValue("resultOffset"))
		})
		if err != nil || list.Lacks(2) != "" || list.MayBeFresher() != (name == "Date") {
			t.Errorf("with %s, it gives %q, %v", name, list.Lacks(2), err)
		}
	}
}
