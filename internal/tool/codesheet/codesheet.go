// Package codesheet prints one-time codes as slips to cut out, each with a QR code that opens the field page.
package codesheet

import (
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"net/url"
	"strings"

	"rsc.io/qr"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

// PageAt returns the address of the field page, given that or the address of a store or its proxy.
func PageAt(address string) (string, error) {
	u, err := url.Parse(strings.TrimSuffix(strings.TrimRight(address, "/"), "/field"))
	if err != nil || u.Host == "" || u.RawQuery+u.Fragment != "" || u.Scheme != "https" && (u.Scheme != "http" || !host.IsLoopback(u.Hostname())) {
		return "", fmt.Errorf("%.100q is no address for phones: want https://HOST, and perhaps a path", address)
	}
	return u.String() + "/field/", nil
}

type slip struct {
	Name, Code, Page string
	Image            template.URL
}

var sheet = template.Must(template.New("").Parse(`<!doctype html>
<meta charset="utf-8">
<title>Enrolment codes</title>
<style>
body { display: grid; grid-template-columns: 1fr 1fr; margin: 0; font: 11pt system-ui, sans-serif; text-align: center }
section { padding: 4mm; border: 1px dashed; break-inside: avoid; overflow-wrap: anywhere }
h2, p { margin: 1mm }
img { width: 42mm; image-rendering: pixelated }
code { font-size: 14pt; font-weight: bold }
</style>
{{range .}}<section>
<h2>{{.Name}}</h2>
<img src="{{.Image}}" alt="">
<p><code>{{.Code}}</code></p>
<p>Scan this, or type the code at {{.Page}}<br>It works once, within 30 days.</p>
</section>
{{end}}`))

// Write writes a page of HTML. A code is in its link's fragment, which reaches no server's log.
func Write(w io.Writer, page string, codes []client.Code) error {
	var slips []slip
	for _, c := range codes {
		if c.Error != "" {
			continue
		}
		square, err := qr.Encode(page+"#code="+c.Code, qr.Q)
		if err != nil {
			return fmt.Errorf("draw the code of %q: %w", c.Name, err)
		}
		slips = append(slips, slip{c.Name, c.Code, page, template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(square.PNG()))})
	}
	return sheet.Execute(w, slips)
}
