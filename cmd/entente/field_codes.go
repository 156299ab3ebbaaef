package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/codesheet"
	"example.org/entente/internal/tool/fieldagent"
	"example.org/entente/internal/tool/terminal"
)

type fieldCodesCmd struct {
	File *os.File `arg:"" help:"CSV or XLSX with the columns name, authority, level and perhaps role, or - for standard input."`
	remote
	JSON bool   `help:"Print the codes as JSON." name:"json"`
	QR   string `help:"Also write a sheet to print, with a QR code that opens the field page for each. A blank role is then crew." name:"qr" placeholder:"FILE.html"`
	Page string `help:"The address at which phones reach the network, if it is not the first --url." placeholder:"URL"`
}

func (*fieldCodesCmd) Help() string {
	return `Each code enrols one device, once. It needs only this network's stores, so it works while the link to a partner is down. A new code voids the older ones of its name; a device that has already enrolled keeps its token. The role is source, crew, officer or reader, and source if it is blank.

Examples:

  entente field codes --dir demo crews.csv > codes.txt
  entente field codes --dir demo crews.csv --qr sheet.html`
}

func (c *fieldCodesCmd) Run(ctx context.Context) error {
	return c.operate(func(operator *client.Client) error {
		defer c.File.Close()
		enrolments, err := fieldagent.ReadEnrolments(c.File)
		if err != nil {
			return fmt.Errorf("read %s: %w", c.File.Name(), err)
		}
		codes, err := c.issue(ctx, operator, enrolments)
		if err != nil {
			return err
		}
		refused, t := 0, terminal.NewTable(os.Stdout)
		for _, code := range codes {
			if code.Error != "" {
				refused++
				fmt.Fprintln(os.Stderr, terminal.Text(code.Name+": "+code.Error))
			} else if !c.JSON {
				t.Row(code.Code, code.Name)
			}
		}
		if err = t.Flush(); c.JSON {
			err = terminal.JSON(os.Stdout, client.Codes{Results: codes})
		}
		if refused > 0 {
			return fmt.Errorf("%d of %d sources got no code", refused, len(codes))
		}
		return err
	})
}

// issue opens any sheet before it asks for the codes, since they void the older ones.
func (c *fieldCodesCmd) issue(ctx context.Context, operator *client.Client, enrolments []client.Enrolment) (codes []client.Code, err error) {
	if c.QR == "" {
		return operator.Codes(ctx, enrolments)
	}
	config, err := c.config()
	if err != nil {
		return nil, err
	}
	page, err := codesheet.PageAt(cmp.Or(c.Page, config.URLs[0]))
	if err != nil {
		return nil, err
	}
	for i := range enrolments {
		enrolments[i].Role = cmp.Or(enrolments[i].Role, trust.RoleCrew)
	}
	err = writeWhole(c.QR, func(w io.Writer) error {
		if codes, err = operator.Codes(ctx, enrolments); err != nil {
			return err
		}
		return codesheet.Write(w, page, codes)
	})
	return codes, err
}
