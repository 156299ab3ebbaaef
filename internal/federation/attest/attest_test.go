package attest

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/platform/trust"
)

func TestOnlyTheStoresOwnAnswerIsRead(t *testing.T) {
	root, err := trust.NewRoot("tessaly")
	if err != nil {
		t.Fatal(err)
	}
	store, err := root.Certify("store", trust.RoleStore)
	if err != nil {
		t.Fatal(err)
	}
	verify := func(key trust.KeyID, purpose string, msg, sig []byte) error {
		if key != store.KeyID() || !bytes.Equal(sig, store.Sign(purpose, msg)) {
			return ErrAltered
		}
		return nil
	}
	challenge, said := NewChallenge(), []string{"an offer", "another", "a point"}
	answer := func(c Challenge, request string, texts ...string) (writes [][]byte) {
		var out bytes.Buffer
		w, err := Answer(&out, store, c.Bytes(), []byte(request))
		for _, text := range texts {
			if err == nil {
				_, err = w.Write([]byte(text))
			}
			writes = append(writes, bytes.Clone(out.Next(out.Len())))
		}
		if err != nil {
			t.Fatal(err)
		}
		return writes
	}
	read := func(stream ...[]byte) (string, error) {
		r, err := challenge.Open(bytes.NewReader(slices.Concat(stream...)), []byte("watch"), verify)
		if err != nil {
			return "", err
		}
		got, err := io.ReadAll(r)
		return string(got), err
	}
	long := strings.Repeat("x", 2*maxFrame+1)
	if got, err := read(answer(challenge, "watch", "", long)...); got != long || err != nil {
		t.Errorf("%d of %d bytes, %v", len(got), len(long), err)
	}
	honest := answer(challenge, "watch", said...)
	for name, stream := range map[string][][]byte{
		"an offer left out":   {honest[0], honest[2]},
		"said twice":          {honest[0], honest[1], honest[1]},
		"of another request":  answer(challenge, "watch less", said...),
		"of an earlier watch": answer(NewChallenge(), "watch", said...),
	} {
		if got, err := read(stream...); !errors.Is(err, ErrAltered) || strings.Contains(got, "point") {
			t.Errorf("%s: read %q, %v", name, got, err)
		}
	}
	for i := range slices.Concat(honest...) {
		changed := slices.Concat(honest...)
		changed[i] ^= 1
		if got, _ := read(changed); strings.Contains(got, "point") || !strings.HasPrefix(strings.Join(said, ""), got) {
			t.Errorf("with byte %d changed, read %q", i, got)
		}
	}
}
