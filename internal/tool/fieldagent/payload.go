package fieldagent

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/fileimport/table"
)

// read returns the reports in a message, and what is wrong with any that it leaves out.
func (b *Broker) read(topic string, payload []byte) ([]Message, error) {
	if len(payload) > intake.MaxRow {
		return nil, fmt.Errorf("the message is over %d MiB", intake.MaxRow>>20)
	}
	i := slices.IndexFunc(b.Topics, func(t Topic) bool { return matches(t.Filter, topic) })
	if i < 0 {
		return nil, errors.New("it was queued under a filter that this run leaves out, so nothing says how to read it, or whether it is home-only")
	} else if b.Topics[i].Mapping != nil {
		return readMapped(b.Topics[i].Mapping, topic, payload)
	}
	o, key, err := intake.ReadMessage(payload)
	m := Message{Observation: o, Key: key}
	if err = cmp.Or(err, m.Check()); err != nil {
		return nil, fmt.Errorf("%w; a sensor's own format needs --mapping", err)
	}
	return []Message{m}, nil
}

// readMapped reads a message as a small file. A column whose name starts with $ is the same in each of its rows.
func readMapped(m *mapping.Mapping, topic string, payload []byte) (messages []Message, problems error) {
	payload = bytes.TrimPrefix(payload, []byte("\ufeff"))
	// A path finds whatever it can in a message that was cut short.
	byPath := len(m.File.Fields) > 0 || slices.ContainsFunc(m.Shape, func(c table.Column) bool { return strings.HasPrefix(c.Name, "$.") })
	if byPath && !jsontext.Value(payload).IsValid() {
		return nil, errors.New("it is not whole JSON, or has a name twice")
	}
	shape, fixed := slices.Clone(m.Shape), map[int]table.Cell{}
	for i, column := range shape {
		if name, ok := strings.CutPrefix(column.Name, "$"); ok {
			fixed[i] = messageCell(name, topic, payload)
		}
		// A sensor leaves out what it did not measure. A row with no id is still an error.
		shape[i].Optional = true
	}
	stated := "" // the first path at which the message has a time, or else the last
	for _, stated = range m.File.Fields {
		if table.Find(payload, stated).Text != "" {
			break
		}
	}
	var skips mapping.Skips
	takeRow := func(row *table.Row) error {
		for i, cell := range fixed {
			row.Cells[i] = cell
		}
		var r mapping.Reading
		err := row.Err
		if err == nil {
			err = m.ReadMessage(&r, row.Cells, never)
		} else {
			r.Skips = mapping.Skips{{Thing: m.ThingOf(row.Cells)}}
		}
		skips.Add(r.Skips...)
		for _, o := range r.Observations {
			if o.ObservedAt.IsZero() && stated != "" {
				if at, unreadable := m.When(table.Find(payload, stated), never); unreadable == nil {
					o.ObservedAt = at
				}
			}
			wrong := o.Check()
			if err = cmp.Or(err, wrong); wrong == nil {
				lost := o.ObservedAt.IsZero() && (stated != "" || m.TimesRows())
				messages = append(messages, Message{Observation: o, Accuracy: m.Accuracy, dateLost: lost})
			} else {
				skips.Add(mapping.Skip{Thing: o.Thing, Attribute: o.Attribute, At: o.ObservedAt})
			}
		}
		if err != nil && problems == nil {
			problems = fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	}
	var err error
	if len(fixed) == len(shape) {
		err = takeRow(&table.Row{Number: 1, Cells: make([]table.Cell, len(shape))})
	} else {
		_, err = table.ReadFrom(bytes.NewReader(payload), "message.json", m.File, []table.Shape{shape}, takeRow)
	}
	if errors.Is(err, table.ErrTwoIDs) {
		return nil, err
	} else if err != nil { // the rest of it is unread
		skips.Add(mapping.Skip{})
	}
	if err == nil && problems == nil && len(messages) == 0 {
		err = errors.New("it has none of the mapping's attributes")
	}
	markNewest(messages, m, oldestFirst(messages))
	markSkipped(messages, m, skips)
	return messages, cmp.Or(err, problems)
}

// never stands for the present, which the device's own date says nothing of. The network judges a stated time.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// messageCell returns $topic, one of its levels such as $topic.0, $payload, or a path from the top of the message such as $.device.
func messageCell(name, topic string, payload []byte) table.Cell {
	levels := strings.Split(topic, "/")
	level, err := strconv.Atoi(strings.TrimPrefix(name, "topic."))
	switch {
	case name == "topic":
		return table.Cell{Text: topic}
	case name == "payload":
		return table.Cell{Text: table.Clean(string(payload))}
	case strings.HasPrefix(name, "."):
		return table.Find(payload, name[1:])
	case err == nil && level >= 0 && level < len(levels):
		return table.Cell{Text: levels[level]}
	}
	return table.Cell{}
}
