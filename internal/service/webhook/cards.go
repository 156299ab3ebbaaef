package webhook

import (
	"strings"

	"example.org/entente/internal/format/apitypes"
)

type object = map[string]any

// render returns the body that carries a letter. No text of it is put where a chat reads markup.
func (h hook) render(l letter) any {
	switch h.Format {
	case apitypes.FormatSlack:
		return slackMessage(l)
	case apitypes.FormatTeams:
		return teamsMessage(l)
	}
	return h.email(l)
}

// mostParts keeps a message within Slack's 50 blocks.
const mostParts = 24

// slackMessage is in Block Kit.
func slackMessage(l letter) object {
	text := func(s string) object { return object{"type": "plain_text", "text": s, "emoji": false} }
	blocks := []object{{"type": "section", "text": text(l.Title)}}
	for _, p := range l.Parts[:min(len(l.Parts), mostParts)] {
		var small []object
		if p.Detail != "" {
			small = append(small, text(p.Detail))
		}
		if p.Link != "" { // a button would need an app that answers clicks
			small = append(small, object{"type": "mrkdwn", "text": "<" + strings.ReplaceAll(p.Link, "&", "&amp;") + "|Open the console>", "verbatim": true})
		}
		if blocks = append(blocks, object{"type": "section", "text": text(p.Text)}); small != nil {
			blocks = append(blocks, object{"type": "context", "elements": small})
		}
	}
	return object{"text": l.Title, "blocks": blocks, "unfurl_links": false}
}

// teamsMessage is an Adaptive Card, as Teams' Workflows take it.
func teamsMessage(l letter) object {
	block := func(spacing string, runs ...object) object {
		return object{"type": "RichTextBlock", "spacing": spacing, "inlines": runs}
	}
	body := []object{block("None", object{"type": "TextRun", "text": l.Title, "weight": "Bolder"})}
	for _, p := range l.Parts[:min(len(l.Parts), mostParts)] {
		var small []object
		if p.Detail != "" {
			small = append(small, object{"type": "TextRun", "text": p.Detail + " ", "isSubtle": true, "size": "Small"})
		}
		if p.Link != "" {
			small = append(small, object{"type": "TextRun", "text": "Open the console", "size": "Small", "selectAction": object{"type": "Action.OpenUrl", "url": p.Link}})
		}
		if body = append(body, block("Medium", object{"type": "TextRun", "text": p.Text})); small != nil {
			body = append(body, block("None", small...))
		}
	}
	card := object{"$schema": "http://adaptivecards.io/schemas/adaptive-card.json", "type": "AdaptiveCard", "version": "1.4", "fallbackText": l.Title, "body": body}
	return object{"type": "message", "attachments": []object{{"contentType": "application/vnd.microsoft.card.adaptive", "content": card}}}
}
