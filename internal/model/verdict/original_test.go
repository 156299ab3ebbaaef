package verdict

import (
	"encoding/json"
	"testing"
)

func FuzzAPlainReferenceIsReadAsJSONIs(f *testing.F) {
	const plain = `{"network":"n","source":"山","boot":"b","seq":70}`
	if o, ok := plainOriginal(plain); !ok || o != (original{boot{"n", "山", "b"}, 70, ""}) {
		f.Fatalf("read %v, %v", o, ok)
	}
	for _, ref := range []string{
		plain[:len(plain)-1] + `,"witness":"north"}`, plain[:len(plain)-1] + `,"witness":"north"`, plain, plain + "}", plain[:20], "",
		`{"network":"n","source":"s\u003c","boot":"b","seq":1}`,
		`{"network":"n","source":"s\",\"boot\":\"b","seq":1}`,
		`{"network":"n","source":"` + "\xff" + `","boot":"b","seq":1}`,
		`{"network":"n","source":"` + "\n" + `","boot":"b","seq":1}`,
		`{"network":"n","source":"s","boot":"b","seq":01}`,
		`{"network":"n","source":"s","boot":"b","seq":+1}`,
		`{"network":"n","source":"s","boot":"b","seq":18446744073709551616}`,
		`{"network":"n","source":"s","boot":"b","seq":1,"seq":2}`,
	} {
		f.Add(ref)
	}
	f.Fuzz(func(t *testing.T, ref string) {
		var want original
		err := json.Unmarshal([]byte(ref), &want)
		if got, ok := plainOriginal(ref); ok && (err != nil || got != want) {
			t.Errorf("read %+v, where JSON gives %+v, %v", got, want, err)
		}
	})
}
