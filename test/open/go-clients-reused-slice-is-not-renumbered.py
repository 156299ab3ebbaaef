"""A polling loop keeps one slice, changes its Value, and calls Observe(slice...) and Flush: open, closed, open, closed, open. CONTROL=1: Observe(slice[0])."""
from common import *

SOURCE = '''package main
import ("context"; "os"; "time"; "example.org/entente/client")
func must(err error) { if err != nil { panic(err) } }
func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2]}); must(err)
	d, err := client.NewDevice(c, client.DeviceConfig{}); must(err)
	must(d.Sync(context.Background()))
	all := []client.Observation{{Thing: "bridge/7", Attribute: "status"}}
	for _, v := range []string{"open", "closed", "open", "closed", "open"} {
		all[0].Value = client.Text(v)
		must(d.Observe(%s)); must(d.Flush(context.Background(), nil)); time.Sleep(time.Second)
	}
}''' % ("all[0]" if CONTROL else "all...")
with up(*SMALL) as c:
    n = c.networks[0]
    write(c, "main.go", SOURCE), shutil.copy("go.sum", c.folder)
    write(c, "go.mod", open("go.mod").read().replace("module example.org/entente", "module probe") + f"\nrequire example.org/entente v0.0.0\nreplace example.org/entente => {os.getcwd()}\n")
    given(subprocess.run(["go", "run", ".", n.urls[0], n.source("poller", OFFICER).token], cwd=c.folder).returncode == 0, "the program failed")
    f, held = fact(n, "bridge/7"), n.held()
    need(len(held) == 5 and f.get("clear"), f"five reports were flushed, and {len(held)} are held, with seqs {[o['seq'] for o in held]}; the last said open, and the bridge is {described(f)}")
print("right")
