package envelope_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/envelope"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

const (
	callEcho   rpc.Method[[]byte, []byte] = "store/echo"
	streamEcho rpc.Stream[[]byte]         = "store/stream"
)

type member struct {
	*admin.Network
	guard  *envelope.Guard
	calls  http.Handler
	served int
}

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// members returns three networks under one treaty. Those that are not upgraded have stated no protocol.
func members(t testing.TB, upgraded bool) (all []*member) {
	for _, name := range []string{"norvale", "tessaly", "ostia"} {
		n, err := admin.New(name, 3, admin.Spec{Name: "s", Role: trust.RoleStore, Address: "s:1"}, admin.Spec{Name: "g", Role: trust.RoleGateway, Address: "g:1"})
		check(t, err)
		m, mux := &member{Network: n}, http.NewServeMux()
		m.guard = &envelope.Guard{Identity: n.Nodes["s"].Identity, State: func() *metadata.State { return n.State }}
		m.guard.AskIfOld = func(context.Context, string, int) error { return nil }
		callEcho.Handle(mux, func(_ context.Context, b []byte) ([]byte, error) { m.served++; return b, nil })
		streamEcho.Handle(mux, func(_ context.Context, b []byte, w io.Writer) error {
			m.served++
			_, _ = w.Write(b[:len(b)/3])
			_, err := w.Write(b[len(b)/3:])
			return err
		})
		m.calls, all = envelope.Open(m.guard.Require(mux)), append(all, m)
	}
	text, err := all[0].Draft(all[1].Member(), all[2].Member())
	check(t, err)
	for _, m := range all {
		if upgraded {
			check(t, m.Sign(text))
		} else {
			check(t, m.Add(m.Root.Document("treaty", map[string]string{"text": string(text)}), m.Root.Document("treaty-signature", map[string]string{"treaty": treaty.Digest(text)})))
		}
	}
	for _, to := range all {
		for _, from := range all {
			check(t, to.Adopt(from.Public()...))
		}
	}
	return all
}

// A gateway hands calls to a store in some network's name, and keeps the last.
type gateway struct {
	to              *member
	as              string
	request, answer []byte
	calls           int
}

func (g *gateway) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	if g.request, err = io.ReadAll(r.Body); err != nil {
		return nil, err
	}
	return g.send(r.URL.Path, g.request).Result(), nil
}

func (g *gateway) send(path string, request []byte) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(rpc.WithCaller(context.Background(), rpc.Peer{Network: g.as}), http.MethodPost, path, bytes.NewReader(request))
	r.Header.Set(route.CallerHeader, g.as)
	g.to.calls.ServeHTTP(w, r)
	g.answer, g.calls = bytes.Clone(w.Body.Bytes()), g.calls+1
	return w
}

func (g *gateway) from(m *member) rpc.Endpoint {
	return rpc.Endpoint{Transport: m.guard.Transport(g.to.Name(), g), URL: "https://gateway"}
}

func TestOnlyItsSignerIsServedAndCanReadTheAnswer(t *testing.T) {
	all := members(t, true)
	const secret = "substation/1"
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		order := random.Perm(len(all))
		asker, asked, third := all[order[0]], all[order[1]], all[order[2]]
		g, body := &gateway{to: asked, as: asker.Name()}, []byte(strings.Repeat(secret, random.IntN(1<<random.IntN(15))))
		var got []byte
		var err error
		path, other := rpc.Version+string(callEcho), rpc.Version+string(streamEcho)
		if random.IntN(2) == 0 {
			got, err = callEcho.Call(t.Context(), g.from(asker), body)
		} else {
			var stream io.ReadCloser
			stream, err = streamEcho.Open(t.Context(), g.from(asker), body)
			check(t, err)
			got, err = io.ReadAll(stream)
			path, other = other, path
		}
		if err != nil || !bytes.Equal(got, body) || bytes.Contains(g.answer, []byte(secret)) {
			t.Fatalf("seed %d: %d bytes of %d came back, with %v, and the gateway saw %.60q", seed, len(got), len(body), err, g.answer)
		}
		first, request := g.answer, g.request
		if g.send(path, request); len(body) > 0 && (bytes.Contains(g.answer, []byte(secret)) || bytes.Equal(g.answer[32:], first[32:])) {
			t.Fatalf("seed %d: sent again, it gives %.60q", seed, g.answer)
		}

		const headSize = 1 + 8 + 32 + 64
		changed, served := bytes.Clone(request), asked.served+third.served
		changed[random.IntN(min(len(changed), 2*headSize))] ^= 1 << random.IntN(8)
		g.send(path, changed)
		g.send(path, request[headSize:])
		g.send(other, request)
		(&gateway{to: asked, as: third.Name()}).send(path, request)
		(&gateway{to: third, as: asker.Name()}).send(path, request)
		itself := &member{guard: &envelope.Guard{Identity: asker.Nodes["g"].Identity, State: asker.guard.State}}
		if _, err := callEcho.Call(t.Context(), g.from(itself), body); err == nil || asked.served+third.served != served {
			t.Fatalf("seed %d: a call that no store made was served", seed)
		}
	}
}

func TestARetiredKeySignsNoCall(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		all := members(t, true)
		check(t, all[1].Adopt(all[0].State.Retire(all[0].Root, all[0].guard.Identity.PublicKey(), stolen)))
		if _, err := callEcho.Call(t.Context(), (&gateway{to: all[1], as: all[0].Name()}).from(all[0]), nil); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("stolen %t: the call gives %v", stolen, err)
		}
	}
}

func TestCallsGoOnAsEachEndHearsOfTheOthersUpgrade(t *testing.T) {
	all := members(t, false)
	asker, asked := all[0], all[1]
	try := func(wantCalls int, wantPlain bool) {
		t.Helper()
		g := &gateway{to: asked, as: asker.Name()}
		got, err := callEcho.Call(t.Context(), g.from(asker), []byte("closed"))
		if plain := bytes.Contains(g.answer, got); err != nil || string(got) != "closed" || g.calls != wantCalls || plain != wantPlain {
			t.Errorf("%d calls gave %q and %v; in the clear: %t", g.calls, got, err, plain)
		}
	}
	try(1, true)
	check(t, asked.Adopt(asker.State.StateUpgrade(asker.guard.Identity)...))
	try(2, false)
	check(t, asker.Adopt(asked.State.StateUpgrade(asked.guard.Identity)...))
	try(1, false)
}

func BenchmarkCall(b *testing.B) {
	for _, size := range []int{16, 1 << 20} {
		for _, upgraded := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d bytes, envelope %t", size, upgraded), func(b *testing.B) {
				all, body := members(b, upgraded), make([]byte, size)
				to := (&gateway{to: all[1], as: all[0].Name()}).from(all[0])
				for b.Loop() {
					_, err := callEcho.Call(b.Context(), to, body)
					check(b, err)
				}
			})
		}
	}
}

func FuzzRequests(f *testing.F) {
	all := members(f, true)
	g := &gateway{to: all[1], as: all[0].Name()}
	_, err := callEcho.Call(f.Context(), g.from(all[0]), []byte("closed"))
	check(f, err)
	signed := g.request
	f.Add(signed)
	f.Add(append([]byte{0xff}, make([]byte, 120)...))
	f.Add([]byte{0x40})
	f.Fuzz(func(t *testing.T, request []byte) {
		if served := g.send(rpc.Version+string(callEcho), request).Code == http.StatusOK; served != bytes.Equal(request, signed) {
			t.Errorf("served: %t", served)
		}
	})
}
