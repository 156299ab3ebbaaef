package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestSuggestionsSendATerminalNoControlCharacters(t *testing.T) {
	t.Parallel()
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there is no terminal to be had:", err)
	}
	defer screen.Close()
	number, err := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "NAME=Old Mill Bridge\x1b[2J")
	person.must(`entente report --network=norvale bridge/1 name "Old Mill Bridge" --at 1.5,1.5; entente report --network=tessaly bridge/2 name "$NAME" --at 1.5,1.5`)
	l.Settle()
	person.must(fmt.Sprint("entente same suggest --network=norvale > /dev/pts/", number))
	shown, _ := io.ReadAll(screen) // a terminal ends with an error
	if text := string(shown); !strings.Contains(text, "[2J") || strings.Contains(text, "\x1b") {
		t.Errorf("the terminal is sent %q", text)
	}
}
