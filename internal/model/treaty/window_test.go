package treaty_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/model/treaty"
)

func TestAWindowOfOverAWeekIsReadButFailsTheCheck(t *testing.T) {
	example := string(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}, {Name: "tessaly", RootKey: "b"}}))
	for _, c := range []struct{ old, edited, want string }{
		{`window = "10m"`, `window = "168h"`, ""},
		{`window = "10m"`, `window = "169h"`, "[default]: window"},
		{`name = "load_amps"`, "name = \"load_amps\"\nwindow = \"800h\"", `"load_amps": window`},
	} {
		text := []byte(strings.Replace(example, c.old, c.edited, 1))
		if _, err := treaty.Parse(text); err != nil {
			t.Fatal(err)
		}
		if err := treaty.Check(text); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: %v", c.edited, err)
		}
	}
}
