package console_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/server/console"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/machine"
)

func TestPages(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	located := status("bridge/1", "closed")
	located.Location = json.RawMessage(`{"type":"Point","coordinates":[10,60]}`)
	const awkward = `東京/橋 #1?a=b&c <i>`
	exact, _ := client.ParseNumber("900719925474099301")
	report(t, l, "norvale", "crew-1", 1, located, status("bridge/2", "open"), status("road/3", "open"), status(awkward, "open"),
		client.Observation{Thing: "bridge/4", Attribute: "status", Withdrawn: true},
		client.Observation{Thing: "meter/5", Attribute: "constructor", Value: exact})
	report(t, l, "tessaly", "crew-2", 3, status("road/3", "restricted"), status("line/6", "energized"))
	l.Settle()
	basemap := filepath.Join(machine.Dir(l.Dir).Folder("norvale", "norvale-store-1"), console.BasemapFile)
	if err := os.WriteFile(basemap, archive(), 0o600); err != nil {
		t.Fatal(err)
	}

	b := browse(t, l.Networks["norvale"].URLs[0])
	b.step("only readers sign in", func() {
		b.fill("[name=token]", l.Networks["tessaly"].OperatorToken+"\r")
		b.see("[role=alert]", "does not accept that token")
		b.fill("[name=token]", enrol(b.t, l, "norvale", "gauge", "source", 0)+"\r")
		b.see("[role=alert]", "device's token")
		b.fill("[name=token]", enrol(b.t, l, "norvale", "wall", "reader", 0)+"\r")
		b.see(".me", "wall")
	})
	b.step("table", func() {
		b.see(".rows tr:has(.icon.hazard)", "bridge/1")
		b.see(".rows tr:has(.icon.clear)", "bridge/2", "not on map")
		b.see(".rows tr:has(.icon.unknown):not(:has(.icon.clear, .value))", "bridge/4", "unknown")
		b.see(".rows tr", "900719925474099301", awkward)
		b.gone(".trial")
	})
	b.step("map", func() {
		b.see(".credit", "Surveyed by nobody")
		b.hoverOverTheMap()
		b.click("canvas", "")
		b.see("h1", "bridge/1")
		b.see(".decide", "may rule")
		b.gone(".decide button")
	})
	b.step("search and filters", func() {
		b.press("/")
		b.press("橋 #1\r")
		b.see(".pager", "1 fact")
		b.click(".rows a", awkward)
		b.see(".verdict", `Settled as "open"`)
		b.press("p")
		b.click(".questions button", "bridge closed")
		b.see(".pager", "1 fact")
		b.see(".rows", "bridge/1")
		b.click("button", "Clear")
		b.see(".pager", "7 facts")
		b.fill("[name=authority]", "TESSALY Works\r")
		b.see(".pager", "2 facts")
	})
	b.step("what nobody reported is unknown", func() {
		b.why("bridge/404", "status")
		b.see(".verdict.unknown", "no report on this has reached norvale")
	})
	b.step("a cut marks the partner's reports stale", func() {
		l.Do("cut")
		b.press("p")
		b.see(".rows tr:has(.tag.stale)", "line/6")
		b.see(".rows tr:not(:has(.tag.stale))", "bridge/1")
		l.Do("advance", "36h")
		b.until(`/3[56] h.* ago/.test(document.querySelector(".partner").textContent)`)
	})
	b.step("revocation signs out", func() {
		if err := l.Operator("norvale").Revoke(b.t.Context(), "wall"); err != nil {
			b.t.Fatal(err)
		}
		b.see(".signin", "no longer accepts your token")
	})
	b.step("treaty preview", func() {
		b.fill("[name=token]", l.Networks["norvale"].OperatorToken+"\r")
		b.click("nav a", "Treaty")
		b.see(".page", "Treaty, version 1", "only tessaly, at class professional or higher")
		edit := func(old, replacement string) {
			b.run(`((e) => { e.value = e.value.replace(%s, %s); e.dispatchEvent(new Event("input")) })(document.querySelector("textarea"))`, old, replacement)
			b.click("button", "Preview")
		}
		edit("margin = 1.75", "margin = 0.5")
		b.see("[role=alert]", "treaty line")
		edit("margin = 0.5", "margin = 50")
		b.see(".differences", "1 of 7 facts would change", "1 newly contested", "road/3")
	})
	b.step("no age is claimed across a power cut", func() {
		l.Do("kill", "norvale-store-1")
		l.Do("advance", "5h")
		l.Do("start", "norvale-store-1")
		b.press("p")
		b.see(".partner", "at least", "perhaps much more")
		b.until(`[...document.querySelectorAll(".rows tr")].find((r) => r.textContent.includes("line/6"))?.lastChild.textContent.includes("unknown")`)
	})
	b.step("a paused store is not taken for a quiet night", func() {
		l.Do("pause", "norvale-store-1")
		b.see(".banner", "No contact with this store")
		l.Do("resume", "norvale-store-1")
		b.gone(".alarm")
	})
}

// archive returns a PMTiles version 3 file whose one tile has a line.
func archive() []byte {
	// A vector tile: the layer "roads", of version 2 and extent 4096, with a diagonal.
	tile := []byte("\x1a\x1a\x78\x02\x0a\x05roads\x12\x0c\x18\x02\x22\x08\x09\x00\x00\x0a\x80\x40\x80\x40\x28\x80\x20")
	// One entry: tile 0, a run of 1, its length, and its offset plus one.
	directory := []byte{1, 0, 1, byte(len(tile)), 1}
	metadata := []byte(`{"attribution":"<a href='https://example.org'>Surveyed by nobody</a>","vector_layers":[{"id":"roads"}]}`)
	header, offset := []byte("PMTiles\x03"), 127
	for _, section := range [][]byte{directory, metadata, nil, tile} {
		header = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(header, uint64(offset)), uint64(len(section)))
		offset += len(section)
	}
	header = append(header, make([]byte, 127-len(header))...)
	copy(header[96:], []byte{1, 1, 1, 1}) // clustered, nothing compressed, vector tiles
	return bytes.Join([][]byte{header, directory, metadata, tile}, nil)
}
