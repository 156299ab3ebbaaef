package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A letter is a message for people, in plain text. It is made from the message for programs, so it names no fact that one would not.
type letter struct {
	Title string
	Parts []part
}

// A part is a sentence, with what is said of it in smaller type, and where to read more.
type part struct{ Text, Detail, Link string }

func (h hook) isForPeople() bool { return h.Format != "" || h.mails() }

func (h hook) checkLetters() error {
	u, err := url.Parse(h.Console)
	switch {
	case h.Format != "" && (h.mails() || h.Format != apitypes.FormatSlack && h.Format != apitypes.FormatTeams):
		return fmt.Errorf("format: want %s or %s, or none for a program or e-mail", apitypes.FormatSlack, apitypes.FormatTeams)
	case h.Console == "":
	case !h.isForPeople():
		return errors.New("console: is only for a chat or e-mail")
	case err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" || len(h.Console) > 256 || strings.ContainsAny(h.Console, "?#<>| "):
		return errors.New("console: want its address, such as https://eoc.example/entente")
	}
	return nil
}

// console returns where a hook's links lead.
func (s *Service) console(h hook) string {
	if m := s.store.Board.State().Map(s.store.Identity.Network); m != nil && h.Console == "" {
		node, _ := m.Store(s.store.Identity.Node)
		return strings.TrimSuffix(node.URL, "/")
	}
	return h.Console
}

// details are what people need besides a fact, by thing.
type details struct {
	console string
	names   map[string]string
	areas   map[string][]string
}

type namesAsk struct {
	Facts    []answer.Key
	HomeOnly bool // such names and places are wanted too
}

// A namedThing has its whole shape, which a message lacks, and which may reach into several areas.
type namedThing struct {
	Name  string
	Place geometry.Place
}

var namesQuery = store.Query[namesAsk, map[string]namedThing]{
	Name: "webhook/names",
	Run: func(_ context.Context, shards []store.Shard, ask namesAsk) (map[string]namedThing, error) {
		things := map[string]namedThing{}
		for _, shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for _, key := range ask.Facts {
					if record.PartitionOf(key.Thing) != shard.Partition {
						continue
					}
					thing := things[key.Thing]
					if name := v.Names("")(key.Thing); ask.HomeOnly || !name.HomeOnly {
						thing.Name = name.Text
					}
					for row := range v.Facts(picture.Filter{Key: key}) {
						if ask.HomeOnly || row.Shared() {
							thing.Place = row.Place()
						} else if s, passes, _ := row.Shareable(); passes {
							thing.Place = s.Place()
						}
					}
					things[key.Thing] = thing
				}
			})
		}
		return things, nil
	},
}

func outlineOfBody(body any) (outline, answer.Freshness) {
	if a, is := body.(*answer.Alert); is {
		return outlineOfAlert(a), a.Freshness
	}
	e := body.(*answer.Escalation)
	return outlineOf(e), e.Freshness
}

// lookUp leaves out what it cannot find in time, since a warning must not wait for a name.
func (s *Service) lookUp(ctx context.Context, h hook, body any) details {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	d, ask := details{s.console(h), map[string]string{}, map[string][]string{}}, namesAsk{HomeOnly: h.HomeOnly}
	o, _ := outlineOfBody(body)
	areas, _ := s.reader.Areas.Select(ctx, "", false)
	var parts []record.Partition
	for _, l := range o.lines {
		ask.Facts, parts = append(ask.Facts, l.Key), append(parts, record.PartitionOf(l.Thing))
	}
	if slices.Sort(parts); parts == nil {
		return d
	}
	found, _, _ := namesQuery.Ask(ctx, s.store, slices.Compact(parts), false, ask)
	for _, some := range found {
		for id, thing := range some {
			if d.names[id] = thing.Name; areas.Atlas != nil {
				for _, i := range areas.Atlas.Find(thing.Place, nil) {
					d.areas[id] = append(d.areas[id], areas.Names[i])
				}
			}
		}
	}
	return d
}

func (d details) letterOf(body any) letter {
	o, fresh := outlineOfBody(body)
	l := letter{Title: o.counts}
	for _, remark := range o.before {
		l.Parts = append(l.Parts, part{Text: remark})
	}
	for _, line := range o.lines {
		name, about := d.names[line.Thing], []string{plain(line.Thing)}
		if name == "" {
			about = nil
		}
		if areas := d.areas[line.Thing]; areas != nil {
			about = append(about, "in "+plain(strings.Join(areas, ", ")))
		}
		if line.Authority != "" {
			about = append(about, fmt.Sprintf("reported by %s of %s (%s)", plain(line.Source), plain(line.Authority), line.Network))
		}
		link := d.console + "/#/why?" + url.Values{"thing": {line.Thing}, "attribute": {line.Attribute}}.Encode()
		if len(link) > longestURL {
			link = d.console + "/"
		}
		l.Parts = append(l.Parts, part{line.say(plain(cmp.Or(name, line.Thing)), plain), strings.Join(about, " · "), link})
	}
	for _, remark := range o.after {
		l.Parts = append(l.Parts, part{Text: remark, Link: d.console + "/"})
	}
	if away := slices.DeleteFunc(slices.Sorted(maps.Keys(fresh.Imports)), func(network string) bool {
		return fresh.Imports[network].Link == "up" || fresh.Imports[network].Relayed
	}); len(away) > 0 {
		l.Parts = append(l.Parts, part{Text: fmt.Sprintf("There is no link to %.2000s, so reports may be missing.", strings.Join(away, ", "))})
	}
	return l
}

// plain returns what a source wrote, on one line, with nothing that reorders text or that a reader would make a link of.
func plain(text string) string {
	word := []rune(unlinked.Replace(text))
	if len(word) > maxWord {
		word = append(word[:maxWord], '…')
	}
	for i, c := range word {
		if unicode.In(c, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			word[i] = ' '
		}
	}
	return string(word)
}

var unlinked = strings.NewReplacer("://", ": ", "www.", "www ", "{{", "{ {", "<", "‹", ">", "›")
