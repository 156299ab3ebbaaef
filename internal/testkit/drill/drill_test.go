package drill

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/alecthomas/kong"

	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

func TestMain(m *testing.M) {
	if slices.Contains(os.Args, SwarmFlag) {
		if err := ServeSwarm(context.Background(), os.Args[3]); err != nil {
			fmt.Println(err)
		}
		return
	}
	m.Run()
}

// options reads flags, on top of those of a very small drill.
func options(t *testing.T, flags string) (o Options) {
	if _, err := kong.Must(&o).Parse(strings.Fields("--scale 0.0001 --step 3h --sample 50 " + flags)); err != nil {
		t.Fatal(err)
	}
	return o
}

type lockedBuffer struct {
	sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(p)
}

func pass(t *testing.T, o Options) *Report {
	t.Helper()
	labtest.TakeTurn(t)
	// What failed comes first, since a long log may be cut short.
	var progress lockedBuffer
	report, err := Run(t.Context(), o, &progress)
	if report != nil && !report.OK {
		t.Errorf("the drill failed: %s", strings.Join(report.Problems, "\n"))
	}
	if fmt.Fprint(t.Output(), progress.text.String()); report != nil {
		report.Print(t.Output())
	}
	if err != nil || !report.OK {
		t.Fatalf("the drill failed: %v", err)
	}
	for _, m := range report.Merges {
		if c := m.Check; m.LinkBytes == 0 || c.Observations < report.Observations || c.Modelled == 0 || c.OrderClaims == 0 ||
			c.Glimpsed.Compared == 0 && !o.Faults {
			t.Errorf("the drill passed without checking: %+v", m)
		}
	}
	return report
}

func TestTwoStormsInTheField(t *testing.T) {
	t.Parallel()
	r := pass(t, options(t, "--workload field --storms 2 --step 1h"))
	if c := r.Merges[0].Check; r.Observations != 24_000 || len(r.Earlier) != 1 || r.Storm.DuringCut != 12_000 || c.Unbounded == 0 {
		t.Errorf("got %+v and %+v", r, c)
	}
}

func TestThePictureOnOneThinLinkThatDrops(t *testing.T) {
	t.Parallel()
	r := pass(t, options(t, "--stores 1 --gateways 2 --links 1 --link thin --until picture --writes 5 --drop-every 20s --drop-for 1s"))
	if m := r.Merges[0]; r.MergeSeconds != 0 || r.UrgentPictureSeconds <= 0 || r.PictureSeconds < max(r.UrgentPictureSeconds, m.PictureWireSeconds) {
		t.Errorf("got %+v", m)
	}
}

func TestDrillAndAgain(t *testing.T) {
	t.Parallel()
	// The second drill needs the ports of the first.
	place := fmt.Sprint(" --dir ", labtest.Dir(t), " --port ", labtest.Ports(t, 50))
	if r := pass(t, options(t, "--kill-gateway"+place)); r.Observations != 12_000 || len(r.Merges[0].Trouble) != 1 {
		t.Errorf("got %d observations and the trouble %v", r.Observations, r.Merges[0].Trouble)
	}
	if r := pass(t, options(t, "--again --pause-store --restart --retreaty --burst 2000"+place)); r.TreatySeconds == 0 || r.BurstPerSecond == 0 {
		t.Errorf("measurements are missing: %+v", r)
	}
}

func TestHistoryWithThreeNetworks(t *testing.T) {
	t.Parallel()
	r := pass(t, options(t, "--history 2 --networks a,b,c --stores 1 --gateways 1 --workload uuid"))
	if r.Storm.DuringCut == 0 || r.Storm.DuringCut > r.Observations/20 {
		t.Errorf("%d of %d observations were saved during a 12-minute cut", r.Storm.DuringCut, r.Observations)
	}
}

func TestResize(t *testing.T) {
	t.Parallel()
	if m := pass(t, options(t, "--gateways 1 --resize 4,3")).Merges[0]; len(m.Moves) != 2 || m.SoakWrite.Calls == 0 {
		t.Errorf("the moves did not happen under traffic: %+v", m)
	}
}

func TestFaults(t *testing.T) {
	t.Parallel()
	if r := pass(t, options(t, "--faults --fault-time 6s")); len(r.Faults.Injected) < 5 || r.Faults.Writes == 0 || r.Faults.Reads == 0 {
		t.Errorf("too little happened: %+v", r.Faults)
	}
}

func TestAcrossMachines(t *testing.T) {
	t.Parallel()
	o := options(t, "--stores 1 --gateways 1 --secret a-secret-for-this-test")
	const hosts, portsEach = 9, 4
	labtest.TakeTurn(t)
	for first := labtest.Ports(t, hosts*portsEach); len(o.Hosts) < hosts; first += portsEach {
		o.Hosts = append(o.Hosts, ports.Address(first))
	}
	var parts sync.WaitGroup
	t.Cleanup(parts.Wait)
	for i := 1; i < len(o.Hosts); i++ {
		mine := o
		mine.Index, mine.Dir = i, labtest.Dir(t)
		parts.Go(func() {
			if err := ServePart(t.Context(), mine); err != nil {
				t.Error(err)
			}
		})
	}
	stranger, err := part.TLS("some-other-secret")
	if err != nil {
		t.Fatal(err)
	}
	for err == nil || strings.Contains(err.Error(), "refused") {
		if _, err = part.Uptime.Call(t.Context(), part.Dial(o.Hosts[1], stranger).Endpoint, part.Nothing{}); err == nil {
			t.Fatal("a part answered a conductor with another secret")
		}
	}
	pass(t, o)
	parts.Wait() // the conductor dismisses them
}

func TestOnlyAFailedDrillKeepsItsFolder(t *testing.T) {
	labtest.TakeTurn(t)
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	o := options(t, "--stores 1 --gateways 1")

	ctx, interrupt := context.WithCancel(t.Context())
	report, _ := Run(ctx, o, onLine{"enrolling", interrupt})
	if left, err := os.ReadDir(temporary); err != nil || report.OK || report.Kept != "" || len(left) > 0 {
		t.Fatalf("an interrupted drill said %v, and left %v (%v)", report.Problems, left, err)
	}

	// Another program takes the first store's port just before the store starts.
	o.Port = uint16(labtest.Ports(t, o.layout().Ports()))
	report, _ = Run(t.Context(), o, onLine{"starting", func() {
		squatter, err := net.Listen("tcp", ports.Address(int(o.Port)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { squatter.Close() })
	}})
	var printed strings.Builder
	report.Print(&printed)
	logs, _ := filepath.Glob(filepath.Join(report.Kept, "logs", "*"))
	if report.OK || len(logs) == 0 || !strings.HasSuffix(printed.String(), " kept in "+report.Kept+"\n") {
		t.Errorf("a failed drill left the logs %v, and printed:\n%s", logs, &printed)
	}
}

// onLine acts when a drill's progress has some text.
type onLine struct {
	text string
	act  func()
}

func (o onLine) Write(line []byte) (int, error) {
	if strings.Contains(string(line), o.text) {
		o.act()
	}
	return len(line), nil
}

func TestBadOptions(t *testing.T) {
	for flags, want := range map[string]string{
		"--scale 0": "--scale", "--networks a": "two names", "--networks a,a": "same name", "--again": "--dir",
		"--links 4": "--links", "--drop-every 5s --drop-for 5s": "--drop-for",
		"--faults --stores 1": "three stores", "--hosts a,b,c": "at least 15 machines", "--networks A!,b": "A!",
	} {
		if _, err := Run(t.Context(), options(t, flags), t.Output()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", flags, err, want)
		}
	}
}
