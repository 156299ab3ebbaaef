package compat

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

// record lets two networks live through a cut, kills Norvale's one store, and copies
// its files and its last answers to dir. The key and token in them guard nothing else.
func record(t *testing.T, dir string) {
	const store = "norvale-store-1"
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator := l.Operator("norvale")
	crew, prankster := l.Reporter("norvale", "crew-7", "County Roads"), l.Reporter("norvale", "prankster", "Public")
	patrol := l.Reporter("tessaly", "patrol", "Police")

	l.Do("cut")
	crew.Say(
		client.Observation{Thing: "bridge/1207", Value: client.Text("open"), Note: "dry", Location: []byte(`{"type":"Point","coordinates":[10.5,59.9]}`)},
		client.Observation{Thing: "road/4", Value: client.Text("flooded"), Confidence: 80},
		client.Observation{Thing: "shelter/避難所", Attribute: "pets", Value: client.Bool(true), HomeOnly: true})
	prankster.Say(client.Observation{Thing: "road/9", Value: client.Text("closed")})
	l.Do("advance", "36h")
	// Enough on one thing to cross as a block of columns.
	var depths []client.Observation
	for i := range int64(3000) {
		depths = append(depths, client.Observation{Thing: "gauge/7", Attribute: "depth", Value: client.Number(i%97, -1)})
	}
	patrol.Say(depths...)
	patrol.Say(
		client.Observation{Thing: "bridge/1207", Value: client.Text("closed"), Cites: []byte(`"radio log"`)},
		client.Observation{Thing: "line/88", Value: client.Text("down"), Bulletin: "urn:bulletin:17"},
		client.Observation{Thing: "road/4", Value: client.Text("open")})
	crew.Say(client.Observation{Thing: "bridge/1207", Value: client.Text("open")})
	l.Do("heal")
	check(t, operator.Revoke(t.Context(), "prankster"))
	crew.Say(client.Observation{Thing: "line/88", Withdrawn: true})
	l.Settle()
	seen := pictureOf(t, operator)
	l.Do("kill", store)

	check(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(l.Dir, "data", store))))
	setup := must(nodefolder.LoadNode(admin.NodeFolder(filepath.Join(l.Dir, "networks", "norvale"), store)))(t)
	setup.Data = "../data"
	check(t, setup.Save(filepath.Join(dir, "node")))
	check(t, os.WriteFile(filepath.Join(dir, "token"), []byte(l.Networks["norvale"].Access().Token), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "picture.json"), must(json.MarshalIndent(seen, "", "  "))(t), 0o600))
}
