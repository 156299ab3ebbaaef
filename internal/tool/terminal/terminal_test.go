package terminal

import (
	"encoding/json"
	"strings"
	"testing"
)

const hostile = "七尾\x1b[2J\u009b\u202e\t\n\x7f"

func TestTextSpellsOutControls(t *testing.T) {
	if got, want := Text(hostile+"\xff\"é"), `七尾\x1b[2J\u009b\u202e\t\n\x7f\xff"é`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestJSONHasNoControlsAndReadsBackTheSame(t *testing.T) {
	var out strings.Builder
	if err := JSON(&out, hostile); err != nil {
		t.Fatal(err)
	}
	var back string
	line := strings.TrimSuffix(out.String(), "\n")
	if err := json.Unmarshal([]byte(line), &back); err != nil || back != hostile || strings.ContainsFunc(line, unsafe) {
		t.Errorf("%q read back as %q: %v", line, back, err)
	}
}
