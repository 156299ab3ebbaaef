package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

// An operator has a directory of its own, and shares only the mail.
type operator struct {
	t            *testing.T
	network, dir string
	env          []string
	sites        []int // the process groups in which it has started nodes
}

// newOperators installs the binary, and gives each network's operator a directory.
func newOperators(t *testing.T, networks ...string) (operators map[string]*operator, mail string) {
	bin, mail := labtest.Install(t), t.TempDir()
	operators = map[string]*operator{}
	for _, network := range networks {
		dir := t.TempDir()
		operators[network] = &operator{t, network, dir, []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "HOME=" + dir, "MAIL=" + mail, "NETWORK=" + network}, nil}
	}
	return operators, mail
}

// shell runs a script. What it starts in the background lives until the test ends.
func (o *operator) shell(script string) (string, error) {
	out, err := os.CreateTemp(o.dir, "output-")
	if err != nil {
		return "", err
	}
	defer out.Close()
	ctx, cancel := context.WithTimeout(o.t.Context(), 2*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-euc", script)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = o.dir, o.env, out, out
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return "", err
	}
	if strings.Contains(script, "entente serve") || strings.Contains(script, "entente up") {
		o.sites = append(o.sites, cmd.Process.Pid)
		o.t.Cleanup(o.killNodes)
	}
	err = cmd.Wait()
	text, _ := os.ReadFile(out.Name())
	return string(text), err
}

func (o *operator) killNodes() {
	for _, group := range o.sites {
		_ = syscall.Kill(-group, syscall.SIGKILL) // it may have ended
	}
	o.sites = nil
}

func (o *operator) must(script string) string {
	o.t.Helper()
	out, err := o.shell(script)
	if err != nil {
		logs, _ := o.shell("tail -n 15 *.log")
		o.t.Fatalf("%s ran:\n%s\n%v:\n%s\n%s", o.network, script, err, out[max(len(out)-3000, 0):], logs)
	}
	return out
}

func (o *operator) refused(script, cause string) {
	o.t.Helper()
	if out, err := o.shell(script); err == nil || !strings.Contains(out, cause) {
		o.t.Errorf("%s ran: %s\nwant a failure with %q, got %v: %s", o.network, script, cause, err, out)
	}
}

// onLoopback returns the steps' scripts, with a free port of this machine for
// each of the guide's addresses.
func onLoopback(t *testing.T, steps [][2]string) (scripts []string) {
	const most = 50
	// They stay reserved to the end, since the guide starts some nodes late.
	first := labtest.Ports(t, most)
	var addresses []string
	for _, step := range steps {
		scripts = append(scripts, regexp.MustCompile(`[a-z0-9.-]+\.example:\d+`).ReplaceAllStringFunc(step[1], func(address string) string {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
			return ports.Address(first + slices.Index(addresses, address))
		}))
	}
	if len(addresses) > most {
		t.Fatalf("the guide has %d addresses", len(addresses))
	}
	return scripts
}

// stepsOf returns the blocks of a page that say who runs them: each a network and a script.
func stepsOf(t *testing.T, page string) (steps [][2]string) {
	guide, err := os.ReadFile("../../docs/" + page)
	if err != nil {
		t.Fatal(err)
	}
	who := map[string][]string{"Norvale": {"norvale"}, "Tessaly": {"tessaly"}, "Gulf": {"gulf"}, "Both": {"norvale", "tessaly"}}
	for _, block := range regexp.MustCompile("(?s)```sh\n(# (Norvale|Tessaly|Gulf|Both)\\b.*?)```").FindAllStringSubmatch(string(guide), -1) {
		for _, network := range who[block[2]] {
			steps = append(steps, [2]string{network, strings.ReplaceAll(block[1], "$NETWORK", network)})
		}
	}
	return steps
}

// stepsToConnect returns the deployment's steps, as far as the first report that both networks show.
func stepsToConnect(t *testing.T) [][2]string {
	steps := stepsOf(t, "deployment.md")
	return steps[:1+slices.IndexFunc(steps, func(step [2]string) bool { return strings.Contains(step[1], "entente why") })]
}

func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	operators, mail := newOperators(t, "norvale", "tessaly")
	steps := append(stepsOf(t, "deployment.md"), stepsOf(t, "runbooks/planned-changes.md")...)
	for i, script := range onLoopback(t, steps) {
		operators[steps[i][0]].must(script)
	}

	for _, o := range operators {
		fact := o.must(". ./env.sh; entente why bridge/1207 status --json")
		for _, want := range []string{`"status":"settled"`, `"value":"closed"`, `"source":"crew-7"`, `"source":"line-3"`} {
			if !strings.Contains(fact, want) {
				t.Errorf("%s's fact lacks %s: %s", o.network, want, fact)
			}
		}
	}
	letters, _ := filepath.Glob(filepath.Join(mail, "*"))
	for _, letter := range letters {
		if text, _ := os.ReadFile(letter); bytes.Contains(text, []byte("PRIVATE KEY")) || bytes.Contains(text, []byte("127.0.0.1")) {
			t.Errorf("%s gives away a key or an address", letter)
		}
	}

	// The rest of governance, on the same running networks.
	norvale, tessaly := operators["norvale"], operators["tessaly"]
	norvale.must(". ./env.sh; entente source revoke crew-7; entente source list | grep 'crew-7.*revoked'")
	norvale.refused(". ./env.sh; ENTENTE_TOKEN=$(cat crew-7.token) entente report bridge/1207 status open", "revoked")
	tessaly.must(". ./env.sh; until entente why bridge/1207 | grep 'crew-7' | grep revoked; do sleep 0.2; done")
	norvale.must("entente partner pause norvale tessaly; entente partner cap norvale tessaly 2.5; entente partner list norvale | grep 'paused, capped at 2.5'")
	norvale.must(". ./env.sh; until entente status | grep paused; do sleep 0.2; done; entente partner resume norvale tessaly")
	norvale.must(". ./env.sh; entente token mint norvale screen > screen.token; ENTENTE_TOKEN=$(cat screen.token) entente status; entente token revoke norvale screen")
	norvale.must(". ./env.sh; while ENTENTE_TOKEN=$(cat screen.token) entente status; do sleep 0.2; done")
	norvale.must("entente rotate norvale --offline; entente rotate norvale --offline; entente sync norvale; . ./env.sh; entente status")
	norvale.refused("mkdir old; tar -xf norvale-backup.tar -C old; entente partner pause old/norvale tessaly", "older than a rotation")
}

func TestTreatyByMailAlone(t *testing.T) {
	t.Parallel()
	operators, _ := newOperators(t, "norvale", "tessaly", "ostia")
	for _, o := range operators {
		o.must(`echo 'store = [{name = "s", address = "127.0.0.1:1", url = "http://127.0.0.1:2"}]' > nodes.toml
			entente found $NETWORK nodes.toml; cp $NETWORK/root.pub $MAIL/$NETWORK.pub`)
	}
	norvale, tessaly, ostia := operators["norvale"], operators["tessaly"], operators["ostia"]
	const post = " --offline; cp $NETWORK/$NETWORK.public $MAIL"
	norvale.refused("entente found norvale nodes.toml", "may hold a root key")
	norvale.refused("entente treaty draft norvale norvale/root-1.key --offline", "is a private key")
	norvale.must("entente treaty draft norvale $MAIL/tessaly.pub --offline > $MAIL/1.toml; entente treaty sign norvale $MAIL/1.toml" + post)
	tessaly.refused("entente treaty adopt tessaly $MAIL/norvale.public --offline", "no treaty that tessaly has signed")
	tessaly.must("entente treaty refuse tessaly $MAIL/1.toml --reason $'no\\e[2J'" + post)
	if out := norvale.must("entente treaty adopt norvale $MAIL/tessaly.public --offline"); !strings.Contains(out, `tessaly refused: "no`) || strings.Contains(out, "\x1b") {
		t.Errorf("after a refusal: %q", out)
	}
	norvale.must("echo '# again' >> $MAIL/1.toml; entente treaty sign norvale $MAIL/1.toml" + post)
	tessaly.refused("sed s/store/stare/ $MAIL/norvale.public > forged; entente treaty sign tessaly $MAIL/1.toml --with forged --offline", "changed after it was signed")
	tessaly.must("entente treaty sign tessaly $MAIL/1.toml --with $MAIL/norvale.public" + post)
	norvale.must("entente treaty adopt norvale $MAIL/tessaly.public --offline | grep 'in force'")

	norvale.must("entente treaty draft norvale $MAIL/ostia.pub --offline > $MAIL/2.toml; entente treaty sign norvale $MAIL/2.toml" + post)
	ostia.must("entente treaty sign ostia $MAIL/2.toml --with $MAIL/norvale.public" + post)
	tessaly.must("entente treaty sign tessaly $MAIL/2.toml --with $MAIL/ostia.public" + post)
	for _, o := range operators {
		o.must(`entente treaty adopt $NETWORK $MAIL/tessaly.public --offline | grep 'Version 2, .*: in force'
			entente treaty show $NETWORK 1 --offline | cmp - $MAIL/1.toml`)
	}
}
