package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("treaty", groupGovern, "Draft, sign, refuse and adopt the merge rules that networks share.", &treatyCmd{})
}

type treatyCmd struct {
	Draft   treatyDraftCmd   `cmd:"" help:"Print a treaty to edit: the example, or the next version of the one in force."`
	Check   treatyCheckCmd   `cmd:"" help:"Check a treaty file and print its digest. It needs no key."`
	Preview treatyPreviewCmd `cmd:"" help:"List the facts that a treaty file would change."`
	Sign    treatySignCmd    `cmd:"" help:"Sign a treaty file."`
	Refuse  treatyRefuseCmd  `cmd:"" help:"Refuse a draft, or withdraw from one."`
	Join    treatyJoinCmd    `cmd:"" help:"Ask to be admitted under a treaty that names registrars."`
	Admit   treatyAdmitCmd   `cmd:"" help:"Sign a newcomer's admission, as a registrar."`
	Adopt   treatyAdoptCmd   `cmd:"" help:"Take in partners' signatures and refusals from their public files."`
	Status  treatyStatusCmd  `cmd:"" help:"List versions, drafts and admissions, and who has signed each."`
	Show    treatyShowCmd    `cmd:"" help:"Print the text of a version or draft."`
}

func (*treatyCmd) Help() string {
	return `A treaty is in force once every member has signed it. Before there is a link, signatures travel in each network's .public file; afterwards they cross by themselves.

Examples:

  entente treaty draft norvale tessaly.pub --offline > treaty.toml
  entente treaty sign norvale treaty.toml --offline
  entente treaty adopt norvale tessaly.public --offline
  entente treaty status norvale`
}

type treatyDraftCmd struct {
	governed
	Joiners []string `arg:"" optional:"" help:"The root.pub of each network that is to join."`
}

func (*treatyDraftCmd) Help() string {
	return "Examples:\n\n  entente treaty draft norvale tessaly.pub --offline > treaty.toml\n  entente treaty draft norvale > version-2.toml"
}

func (c *treatyDraftCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		var joiners []treaty.Member
		for _, path := range c.Joiners {
			anchor, err := admin.ReadAnchor(path)
			if err != nil {
				return err
			}
			if anchor.Network == s.Name() || slices.Contains(s.State.Partners(), anchor.Network) && !s.State.IsAdmitted(anchor.Network) {
				return fmt.Errorf("%s: %s is a member already", path, anchor.Network)
			}
			joiners = append(joiners, treaty.Member{Name: anchor.Network, RootKey: anchor.String()})
		}
		text, err := s.Draft(joiners...)
		if err == nil {
			_, err = os.Stdout.Write(text)
		}
		return err
	})
}

type treatyCheckCmd struct {
	File string `arg:"" help:"The treaty."`
}

func (*treatyCheckCmd) Help() string { return "Examples:\n\n  entente treaty check treaty.toml" }

func (c *treatyCheckCmd) Run() error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	parsed, err := metadata.ParseTreaty(text)
	if err = cmp.Or(err, treaty.Check(text)); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("version", parsed.Version)
	t.Row("digest", treaty.Digest(text))
	for _, m := range parsed.Members {
		t.Row("member", m.RootKey)
	}
	return t.Flush()
}

type treatySignCmd struct {
	governed
	File    string   `arg:"" help:"The treaty."`
	With    []string `help:"Also adopt this partner's .public file. A network that joins late needs one, for the earlier versions." placeholder:"FILE" sep:"none"`
	Without []string `help:"Go on without this member, which the treaty leaves out and which cannot sign. Every member that stays must say so." placeholder:"MEMBER"`
}

func (*treatySignCmd) Help() string {
	return `Check each member's root key with its owner first, by some other way than the file came.

Examples:

  entente treaty sign norvale treaty.toml --offline
  entente treaty sign tessaly treaty.toml --with norvale.public --offline
  entente treaty sign norvale version-2.toml --without tessaly`
}

func (c *treatySignCmd) Run(ctx context.Context) error {
	return c.vote(ctx, c.File, func(n *admin.Network, text []byte) error {
		docs, err := readDocuments(c.With...)
		if err != nil {
			return err
		}
		if err := n.Adopt(docs...); err != nil && !errors.Is(err, metadata.ErrUnknownKey) {
			return err
		}
		if err := n.Sign(text, c.Without...); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		return n.Adopt(docs...)
	})
}

// vote signs or refuses a file, and says where the draft then stands.
func (g *governed) vote(ctx context.Context, path string, act func(n *admin.Network, text []byte) error) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	g.final = true
	return g.change(ctx, func(n *admin.Network) (string, error) {
		if err := act(n, text); err != nil {
			return "", err
		}
		d := n.State.Draft(treaty.Digest(text))
		return fmt.Sprintf("%s%s\nGive %s to each member that has no link to you.", standing(d), lapsing(n.State, d), filepath.Join(g.Folder, n.PublicFile())), nil
	})
}

func standing(d *metadata.Draft) string {
	status := d.Status
	switch unsigned := strings.Join(d.Unsigned, ", "); d.Status {
	case metadata.Waiting:
		status += " for " + unsigned
	case metadata.Withdrawn:
		status += ", but no signature can be taken back, so it comes into force if signed already by " + unsigned
	}
	if len(d.Without) > 0 {
		status += ", without " + strings.Join(d.Without, ", ")
	}
	for _, network := range slices.Sorted(maps.Keys(d.Refusals)) {
		status += fmt.Sprintf("; %s refused: %.200q", network, d.Refusals[network])
	}
	return terminal.Text(fmt.Sprintf("Version %d, %s: %s.", d.Treaty.Version, d.Digest, status))
}

type treatyRefuseCmd struct {
	governed
	File   string `arg:"" help:"The draft."`
	Reason string `help:"What to tell the other members."`
}

func (*treatyRefuseCmd) Help() string {
	return `A refused draft frees those who signed it to sign another. Withdrawing from one that you signed frees you too, but it still comes into force if the others signed before they heard.

Examples:

  entente treaty show norvale 3fa91c > theirs.toml
  entente treaty refuse norvale theirs.toml --reason "meters are not trained observers"`
}

func (c *treatyRefuseCmd) Run(ctx context.Context) error {
	return c.vote(ctx, c.File, func(n *admin.Network, text []byte) error { return n.Refuse(text, c.Reason) })
}

type treatyAdoptCmd struct {
	governed
	Files []string `arg:"" help:"Partners' .public files."`
}

func (*treatyAdoptCmd) Help() string {
	return "Examples:\n\n  entente treaty adopt norvale tessaly.public"
}

func (c *treatyAdoptCmd) Run(ctx context.Context) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		docs, err := readDocuments(c.Files...)
		if err != nil {
			return "", err
		}
		// A partner's file may also speak of a joiner whose draft is not signed here yet.
		err = n.Adopt(docs...)
		if err != nil && (!errors.Is(err, metadata.ErrUnknownKey) || !n.HoldsAnyForeign(docs)) {
			return "", err
		}
		return treatyStatus(n.State), nil
	})
}

type treatyStatusCmd struct{ governed }

func (*treatyStatusCmd) Help() string { return "Examples:\n\n  entente treaty status norvale" }

func (c *treatyStatusCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		fmt.Println(treatyStatus(s.State))
		return nil
	})
}

func treatyStatus(state *metadata.State) string {
	var lines []string
	if state.Treaty() == nil {
		lines = append(lines, "No treaty is in force.")
	}
	for _, d := range state.Drafts() {
		lines = append(lines, standing(d)+lapsing(state, d))
	}
	for _, a := range state.Applications() {
		lines = append(lines, applicationStanding(state, a))
	}
	for _, alarm := range state.Alarms() {
		lines = append(lines, "Alarm: "+alarm)
	}
	return strings.Join(lines, "\n")
}

type treatyShowCmd struct {
	governed
	Which string `arg:"" optional:"" help:"A version's number, or 6 or more leading digits of a digest. The default is the treaty in force."`
}

func (*treatyShowCmd) Help() string {
	return "Examples:\n\n  entente treaty show norvale\n  entente treaty show norvale 1\n  entente treaty show norvale 3fa91c > theirs.toml"
}

func (c *treatyShowCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		const shortestDigest = 6
		var matches []*metadata.Draft
		for _, d := range s.State.Drafts() {
			if c.Which == "" && d.Status == metadata.InForce ||
				c.Which == strconv.Itoa(d.Treaty.Version) && d == s.State.TreatyVersion(d.Treaty.Version) ||
				len(c.Which) >= shortestDigest && strings.HasPrefix(d.Digest, c.Which) {
				matches = append(matches, d)
			}
		}
		if len(matches) != 1 {
			return fmt.Errorf("%d treaties fit; see 'entente treaty status %s'", len(matches), c.Folder)
		}
		_, err := os.Stdout.Write(matches[0].Text)
		return err
	})
}
