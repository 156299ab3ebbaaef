package intake

import (
	"runtime"
	"strings"
	"testing"
)

func TestARequestOfTooManyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	list := func(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }
	for text, refused := range map[string]string{
		`{"pairs":` + list("[]", 4_000_000) + "}":                "pairs: has too many",
		`{"entries":` + list("{}", 4_000_000) + "}":              "entries: has too many",
		`{"pairs":` + list(list(`""`, 2000), 2000) + "}":         "JSON: has too many",
		`{"pairs":` + list(`["road/12345","road/6789"]`, 10_000): "malformed",
	} {
		var into struct {
			Pairs   [][]string                      `json:"pairs"`
			Entries []struct{ Thing, Value string } `json:"entries"`
		}
		var before, after runtime.MemStats
		body := []byte(text)
		runtime.ReadMemStats(&before)
		err := Decode(body, &into)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), refused) || took > 16<<20 {
			t.Errorf("%.30s took %d MiB, and gives %v", text, took>>20, err)
		}
	}
}
