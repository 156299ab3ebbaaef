package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"example.org/entente/internal/platform/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestDocumentIsASignedNote(t *testing.T) {
	root := must(NewRoot("norvale"))
	doc := root.Document("greeting", "two\nlines \x00 <é>")
	opened, err := note.Open(doc, note.VerifierList(must(note.NewVerifier(root.Anchor().String()))))
	if err != nil || !strings.HasPrefix(opened.Text, "entente document 1\ngreeting\nnorvale+") {
		t.Fatalf("an outsider cannot read it: %v\n%s", err, doc)
	}
	if c := must(doc.Open()); c.Kind != "greeting" || c.Anchor != root.Anchor() || c.Signer != root.PublicKey() {
		t.Errorf("contents are %+v", c)
	}
	newer := bytes.Replace(doc, []byte("document 1"), []byte("document 2"), 1)
	if _, err := Document(newer).Open(); err == nil || !strings.Contains(err.Error(), "reads only format 1") {
		t.Errorf("a newer format gives %v", err)
	}
}

func TestNoOtherSpellingOpens(t *testing.T) {
	doc := must(NewRoot("norvale")).Document("greeting", 1)
	others := []Document{append(slices.Clone(doc), '\n'), doc[:len(doc)-1], slices.Concat(doc, doc[bytes.Index(doc, []byte("—")):])}
	for i := range doc {
		for bit := range 8 {
			flipped := slices.Clone(doc)
			flipped[i] ^= 1 << bit
			others = append(others, flipped)
		}
	}
	for _, other := range others {
		if _, err := other.Open(); err == nil {
			t.Fatalf("opened:\n%s", other)
		}
	}
}

func TestDamageSpoilsOnlyWhatItTouches(t *testing.T) {
	root := must(NewRoot("norvale"))
	docs := []Document{root.Document("a", 1), root.Document("b", documentFormat+"\n"), root.Document("c", 3)}
	file := Join(docs)
	if !slices.EqualFunc(Split(file), docs, slices.Equal) {
		t.Fatal("Split does not undo Join")
	}
	for i := len(docs[0]); i < len(docs[0])+len(docs[1]); i++ {
		for _, damaged := range [][]byte{slices.Concat(file[:i], []byte{'\n' ^ file[i] | 1}, file[i+1:]), slices.Concat(file[:i], docs[2])} {
			if got := Split(damaged); !slices.Equal(got[0], docs[0]) || !slices.Equal(got[len(got)-1], docs[2]) {
				t.Fatalf("damage at byte %d spread", i)
			}
		}
	}
}

func TestProofNeedsTheWholeChain(t *testing.T) {
	first := must(NewRoot("norvale"))
	second, _ := first.Rotate(nil)
	third, _ := second.Rotate(nil)
	id := must(third.Certify("store-1", RoleStore))
	docs := id.Proof.Documents
	if again := must(LoadIdentity(id.PrivatePEM(), docs)); again.KeyID() != id.KeyID() || again.Anchor() != first.Anchor() {
		t.Error("the identity did not survive saving")
	}
	_, rival := first.Rotate(nil)
	for _, broken := range [][]Document{nil, docs[1:], docs[2:], docs[:2], {rival, docs[1], docs[2]}, {docs[1], docs[0], docs[2]}} {
		if _, err := OpenProof(broken); err == nil {
			t.Errorf("accepted a chain of %d", len(broken))
		}
	}
	if _, err := LoadIdentity(first.PrivatePEM(), docs); err == nil {
		t.Error("accepted another key")
	}
	if _, err := LoadRoot(first.Anchor(), second.PrivatePEM(), docs[:2]); err == nil {
		t.Error("loaded a former root")
	}
	if sig := id.Sign("block", nil); !id.PublicKey().Verify("block", nil, sig) || id.PublicKey().Verify("token", nil, sig) {
		t.Error("purposes are not kept apart")
	}
}

// shake connects two configurations, and returns the server's view and the first error.
func shake(server, client *tls.Config) (tls.ConnectionState, error) {
	a, b := net.Pipe()
	done := make(chan error)
	go func() {
		defer b.Close()
		c := tls.Client(b, client)
		_, err := c.Read(make([]byte, 1))
		done <- err
	}()
	s := tls.Server(a, server)
	_ = a.SetDeadline(time.Now().Add(time.Second)) // a pipe has no buffer, so an alert can block both ends
	_, err := s.Write([]byte{1})
	a.Close()
	return s.ConnectionState(), errors.Join(err, <-done)
}

func TestGate(t *testing.T) {
	root, other := must(NewRoot("norvale")), must(NewRoot("norvale"))
	shut := false
	admit := func(p *Proof) error {
		if shut || p.Anchor != root.Anchor() {
			return errors.New("not ours")
		}
		return nil
	}
	gate := func(r *Root, name string) *Gate { return must(NewGate(must(r.Certify(name, RoleGateway)), admit)) }
	server, client := gate(root, "a"), gate(root, "b")
	for _, year := range []int{1900, 1970, 2027, 12000} {
		s, c := server.Config(""), client.Config("norvale")
		s.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		c.Time = s.Time
		if _, err := shake(s, c); err != nil {
			t.Errorf("in the year %d: %v", year, err)
		}
	}
	// A credential is public, so showing one must not be enough.
	borrowed := must(root.Certify("b", RoleGateway))
	borrowed.key = NewKey()
	for name, c := range map[string]*tls.Config{
		"same name, other root": gate(other, "b").Config(""),
		"borrowed credential":   must(NewGate(borrowed, admit)).Config(""),
		"wants another network": client.Config("tessaly"),
		"no certificate":        {InsecureSkipVerify: true},
	} {
		if _, err := shake(server.Config(""), c); err == nil {
			t.Errorf("%s: connected", name)
		}
	}
	state := must(shake(server.Config(""), client.Config("")))
	if peer := must(server.Peer(&state)); peer != (rpc.Peer{Network: "norvale", Node: "b", Role: RoleGateway}) {
		t.Errorf("peer is %+v", peer)
	}
	shut = true
	if _, err := server.Peer(&state); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("an open connection outlived its admission: %v", err)
	}
}

func TestTheLongestChainAllowedPassesAHandshake(t *testing.T) {
	root := must(NewRoot("norvale"))
	for next := root; next.Check() == nil; next, _ = root.Rotate(make([]DocumentID, 100)) {
		root = next
	}
	if n := len(root.rotations); n < 2 || n == MaxRotations {
		t.Fatalf("%d rotations do not try the bound on bytes", n)
	}
	gate := must(NewGate(must(root.Certify("store-1", RoleStore)), func(*Proof) error { return nil }))
	if _, err := shake(gate.Config(""), gate.Config("")); err != nil {
		t.Error(err)
	}
}

func TestAPICertificateHoldsOnAResetClock(t *testing.T) {
	ca := must(must(NewCA("norvale")).For([]string{"10.0.0.1", "store-1.example"}))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(ca.Public)
	for _, host := range []string{"10.0.0.1", "store-1.example"} {
		leaf := must(must(ca.Issue(host)).TLS()).Leaf
		for _, now := range []time.Time{time.Unix(0, 0), time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)} {
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: pool, DNSName: host, CurrentTime: now}); err != nil {
				t.Error(err)
			}
		}
		if leaf.VerifyHostname("elsewhere.example") == nil {
			t.Error("it is good for another host")
		}
	}
}

type oneKey struct {
	network string
	key     PublicKey
}

func (k oneKey) Home() string                        { return k.network }
func (k oneKey) TokenKey(id KeyID) (PublicKey, bool) { return k.key, id == k.key.ID() }
func (oneKey) WasRoot(KeyID) bool                    { return false }

var crew = Claims{Role: RoleSource, Name: "crew/橋 7", Authority: "County Roads", Level: "officer"}

func TestToken(t *testing.T) {
	root := must(NewRoot("norvale"))
	token, keys := must(root.Token(crew)), oneKey{"norvale", root.PublicKey()}
	if _, err := new(TokenChecker).Check(token, oneKey{"tessaly", root.PublicKey()}); !errors.Is(err, ErrBadToken) {
		t.Error("good in another network")
	}
	var checker TokenChecker
	for range 2 {
		if got, err := checker.Check(token, keys); err != nil || got != crew {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
	if _, err := checker.Check(token, oneKey{network: "norvale"}); err == nil {
		t.Error("the cache outlived the key")
	}
	for i := range token {
		if _, err := checker.Check(token[:i]+string(token[i]^1)+token[i+1:], keys); err == nil {
			t.Fatalf("accepted a change at %d", i)
		}
	}
	for _, bad := range []Claims{{}, {Role: RoleSource, Name: "x"}, {Role: RoleReader, Name: "x\nRoads\ncommander"}, {Role: RoleReader, Name: strings.Repeat("x", MaxClaim+1)}} {
		if _, err := root.Token(bad); err == nil {
			t.Errorf("minted %+v", bad)
		}
	}
	long := strings.Repeat("x", MaxClaim)
	if _, err := checker.Check(must(root.Token(Claims{RoleOperator, long, long, long, Deadline{}, false})), keys); err != nil {
		t.Errorf("the longest token: %v", err)
	}
}

// fixedRoot is the same in the fuzzer's every process.
func fixedRoot() *Root {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return &Root{keyholder: newKeyholder(Anchor{"norvale", publicOf(key)}, key)}
}

func FuzzToken(f *testing.F) {
	root := fixedRoot()
	f.Add(must(root.Token(crew)), "crew", "Roads")
	f.Add(tokenPrefix, "a\nb", "")
	var checker TokenChecker
	keys := oneKey{"norvale", root.PublicKey()}
	f.Fuzz(func(t *testing.T, token, name, authority string) {
		if got, err := checker.Check(token, keys); err == nil && must(root.Token(got)) != token {
			t.Fatalf("accepted %q, which was never minted", token)
		}
		claims := Claims{RoleSource, name, authority, "officer", Deadline{}, false}
		if minted, err := root.Token(claims); err == nil && must(checker.Check(minted, keys)) != claims {
			t.Fatalf("%+v came back changed", claims)
		}
	})
}

func FuzzDocument(f *testing.F) {
	root := fixedRoot()
	genuine := root.Document("greeting", 1)
	f.Add([]byte(genuine))
	f.Add(Join([]Document{genuine, genuine}))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, doc := range Split(file) {
			if _, err := doc.Open(); err == nil && !slices.Equal(doc, genuine) {
				t.Fatalf("opened %q", doc)
			}
		}
	})
}

func BenchmarkToken(b *testing.B) {
	root := fixedRoot()
	keys, tokens := fixedKeys{root.PublicKey()}, make([]string, 20_000)
	var checker TokenChecker
	for i := range tokens {
		tokens[i] = must(root.Token(Claims{RoleSource, fmt.Sprint("crew-", i), "County Roads", "officer", Deadline{}, false}))
		must(checker.Check(tokens[i], keys))
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			must(new(TokenChecker).Check(tokens[0], keys))
		}
	})
	b.Run("again", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(checker.Check(tokens[i%len(tokens)], keys))
		}
	})
}

type fixedKeys struct{ key PublicKey }

func (fixedKeys) Home() string                       { return "norvale" }
func (k fixedKeys) TokenKey(KeyID) (PublicKey, bool) { return k.key, true }
func (fixedKeys) WasRoot(KeyID) bool                 { return false }
