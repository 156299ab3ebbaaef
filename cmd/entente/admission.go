package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

type treatyJoinCmd struct {
	governed
	File  string   `arg:"" help:"The treaty that is in force among the members."`
	With  []string `help:"Also adopt this member's .public file." placeholder:"FILE" sep:"none"`
	Level []string `help:"One of this network's levels, and the class that it asks for. The default is those of its own treaty, or of the example." placeholder:"LEVEL=CLASS" sep:"none"`
}

func (*treatyJoinCmd) Help() string {
	return `You accept the treaty, and the later versions that its founders sign. Your shared reports may be relayed to whoever joins, even after you have left.

Examples:

  entente treaty join gulf treaty.toml --with state.public --offline
  entente treaty join gulf treaty.toml --level crew=trained --level caller=unverified`
}

func (c *treatyJoinCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	var levels []treaty.NamedLevel
	for _, given := range c.Level {
		name, class, ok := strings.Cut(given, "=")
		if !ok {
			return fmt.Errorf("--level %q: want a level and a class, such as crew=trained", given)
		}
		levels = append(levels, treaty.NamedLevel{Name: name, Class: class})
	}
	docs, err := readDocuments(c.With...)
	if err != nil {
		return err
	}
	c.final = true
	return c.change(ctx, func(n *admin.Network) (string, error) {
		if err := n.Join(text, levels); err != nil {
			return "", fmt.Errorf("%s: %w", c.File, err)
		}
		// The file may also speak of networks that have yet to join.
		if err := n.Adopt(docs...); err != nil && !errors.Is(err, metadata.ErrUnknownKey) {
			return "", err
		}
		return fmt.Sprintf("%s\nGive %s to a registrar. Once enough have signed, adopt the last one's .public file.",
			applicationsOf(n.State, n.State.Anchor()), filepath.Join(c.Folder, n.PublicFile())), nil
	})
}

type treatyAdmitCmd struct {
	governed
	Newcomer string `arg:"" help:"Its .public file, or its name if another registrar has signed."`
}

func (*treatyAdmitCmd) Help() string {
	return `Check the newcomer's root key with its owner first. 'entente treaty status' shows the key of each request that another registrar has signed.

Examples:

  entente treaty admit state gulf.public
  entente treaty admit kent gulf`
}

func (c *treatyAdmitCmd) Run(ctx context.Context) error {
	c.final = true
	return c.change(ctx, func(n *admin.Network) (_ string, err error) {
		var newcomer trust.Anchor
		if file, missing := os.Stat(c.Newcomer); missing != nil || file.IsDir() {
			newcomer, err = n.AdmitByName(c.Newcomer)
		} else if docs, unread := readDocuments(c.Newcomer); unread != nil {
			return "", unread
		} else if newcomer, err = n.Admit(docs...); err != nil {
			err = fmt.Errorf("%s: %w", c.Newcomer, err)
		}
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("%s\nOnce it is in force, give %s to %s.", applicationsOf(n.State, newcomer), filepath.Join(c.Folder, n.PublicFile()), newcomer.Network), nil
	})
}

func applicationsOf(state *metadata.State, newcomer trust.Anchor) string {
	var lines []string
	for _, a := range state.Applications() {
		if a.Anchor == newcomer {
			lines = append(lines, applicationStanding(state, a))
		}
	}
	return strings.Join(lines, "\n")
}

func applicationStanding(state *metadata.State, a *metadata.Application) string {
	status, name := a.Status, a.Anchor.Network
	if len(a.Signed) > 0 {
		status += ", signed by " + strings.Join(a.Signed, ", ")
	}
	if d := state.Draft(a.Treaty); d != nil && d.Treaty.Admission != nil {
		t := d.Treaty
		switch a.Status {
		case metadata.InForce:
			t = state.Treaty()
		case metadata.Waiting:
			status += fmt.Sprintf("; it needs %d of %s", t.Admission.Needs, strings.Join(t.Admission.Registrars, ", "))
		}
		var levels []string
		for _, l := range t.NamedLevels(new(t.Newcomer(name, "", a.Levels))) {
			levels = append(levels, l.Name+"="+l.Class)
		}
		status += "; its levels are " + strings.Join(levels, ", ")
	}
	if behind, pausedBy := metadata.AdmissionsOf(state).Behind(name); a.Status == metadata.InForce && len(pausedBy) > 0 {
		status += "; its facts are partial, as it is paused by " + strings.Join(pausedBy, ", ")
	} else if a.Status == metadata.InForce && behind {
		status += "; its facts are partial until it has caught up"
	}
	return terminal.Text(fmt.Sprintf("Admission of %s, whose root key is %s: %s.", name, a.Anchor, status))
}

// lapsing names the admitted members that a draft would not keep, and those that the treaty in force has lost without dropping them.
func lapsing(state *metadata.State, d *metadata.Draft) (warning string) {
	for _, name := range metadata.AdmissionsOf(state).Unkept(d) {
		mayReturn := d.Treaty.Admission != nil && !slices.Contains(d.Treaty.Admission.Dropped, name)
		if d.Status == metadata.Waiting {
			warning += fmt.Sprintf("\nUnder it, %s would no longer be a member.", name)
		} else if d.Status == metadata.InForce && mayReturn {
			warning += fmt.Sprintf("\nUnder it, %s is no longer a member, and its reports do not come. It must ask again with 'entente treaty join', and be admitted.", name)
		}
	}
	return warning
}
