package attest

import (
	"bytes"
	"io"
	"testing"

	"example.org/entente/internal/platform/trust"
)

// FuzzStream has any bytes follow a store's own greeting and first frame.
func FuzzStream(f *testing.F) {
	root, err := trust.NewRoot("tessaly")
	if err != nil {
		f.Fatal(err)
	}
	store, err := root.Certify("store", trust.RoleStore)
	if err != nil {
		f.Fatal(err)
	}
	const said = "an offer"
	challenge, genuine := NewChallenge(), new(bytes.Buffer)
	w, err := Answer(genuine, store, challenge.Bytes(), nil)
	if err == nil {
		_, err = io.WriteString(w, said)
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Add(genuine.Bytes()[genuine.Len()-len(said)-tagSize-1:])
	f.Fuzz(func(t *testing.T, rest []byte) {
		stream := io.MultiReader(bytes.NewReader(genuine.Bytes()), bytes.NewReader(rest))
		r, err := challenge.Open(stream, nil, func(trust.KeyID, string, []byte, []byte) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(r); string(got) != said {
			t.Fatalf("it reads %q", got)
		}
	})
}
