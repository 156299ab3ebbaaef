package admin

import (
	"testing"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
)

// FuzzSettings gives any text to all that reads an operator's files and keys.
func FuzzSettings(f *testing.F) {
	f.Add([]byte("[[node]]\nname = \"s\"\nrole = \"store\"\naddress = \"s:1\"\nurl = \"https://s:2\"\n"))
	f.Add([]byte("listen = \":1\"\n[[partner]]\nnetwork = \"tessaly\"\naddress = \"g:3\"\n"))
	f.Fuzz(func(_ *testing.T, text []byte) {
		_, _ = ParseSpecs(text)
		_, _ = nodefolder.ParseConfig(text)
		_, _ = trust.ParseKey(string(text))
	})
}
