package main

import (
	"context"
	"fmt"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fieldagent"
	"example.org/entente/internal/tool/terminal"
)

type fieldCodesCmd struct {
	File *os.File `arg:"" help:"CSV or XLSX with the columns name, authority, level and perhaps role, or - for standard input."`
	remote
	JSON bool `help:"Print the codes as JSON." name:"json"`
}

func (*fieldCodesCmd) Help() string {
	return `Each code enrols one device, once. It needs only this network's stores, so it works while the link to a partner is down. A new code voids the older ones of its name; a device that has already enrolled keeps its token. The role is source, officer or reader, and source if it is blank.

Example:

  entente field codes --dir demo crews.csv > codes.txt`
}

func (c *fieldCodesCmd) Run(ctx context.Context) error {
	return c.operate(func(operator *client.Client) error {
		defer c.File.Close()
		enrolments, err := fieldagent.ReadEnrolments(c.File)
		if err != nil {
			return fmt.Errorf("read %s: %w", c.File.Name(), err)
		}
		codes, err := operator.Codes(ctx, enrolments)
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
