package httpapi

import (
	"context"
	"io"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/service/backup"
)

type carryQuery struct {
	Partner string `query:"partner" required:"true" doc:"The network that will import it."`
	All     bool   `query:"all" doc:"Leave nothing out, whatever the partner was last known to hold."`
}

// An upload is a request whose body is read as it comes.
type upload struct {
	Damaged bool `query:"damaged" doc:"This is a part of an archive, and some of an earlier part was left out. It then ends no loss, and moves no import point."`
	Stolen  bool `query:"stolen" doc:"Take back this network's own records from a carried archive, though a key that was stolen sealed them. The thief's forgeries come too. It is refused unless the network has lost data."`
	Streamed
}

// Streamed is the body of such a request.
type Streamed struct{ body io.Reader }

// Resolve implements huma.Resolver.
func (u *Streamed) Resolve(ctx huma.Context) []error {
	u.body = ctx.BodyReader()
	return nil
}

func (s *Server) routeArchives() {
	routeStream(s, "GET /v1/backup", Operators.Reading(Refuses), "Stream a backup of the whole network",
		func(ctx context.Context, out *stream, _ *struct{}) error { return s.Backups.Backup(ctx, out) }, archive.MediaType)
	routeStream(s, "POST /v1/backup", Operators.Reading(Refuses), "Stream a backup that adds to an earlier one, whose ending is the body",
		func(ctx context.Context, out *stream, in *Streamed) error {
			return s.Backups.BackupAfter(ctx, out, in.body)
		}, archive.MediaType)
	routeStream(s, "GET /v1/carry", Operators.Reading(Refuses), "Stream what a partner was last known to lack",
		func(ctx context.Context, out *stream, in *carryQuery) error {
			return s.Backups.Carry(ctx, out, in.Partner, in.All)
		}, archive.MediaType)
	s.routeUpload("POST /v1/restore", Operators.Changing(EndsLoss), "Add a backup to what the network holds", false)
	s.routeUpload("POST /v1/carry", Operators, "Import what a partner has exported for this network", true)
}

func (s *Server) routeUpload(pattern string, access Access, summary string, carried bool) {
	op := s.operation(pattern, access, summary)
	op.Middlewares = s.guard(access)
	op.RequestBody = &huma.RequestBody{Content: map[string]*huma.MediaType{archive.MediaType: binaryMedia()}}
	huma.Register(s.api, op, func(ctx context.Context, in *upload) (*body[answer.Loaded], error) {
		loaded, err := s.Backups.Load(ctx, in.body, backup.Loading{Carried: carried, Damaged: in.Damaged, Stolen: in.Stolen})
		if err != nil {
			return nil, s.problemOf(err)
		}
		if shortfall := loaded.Shortfall(); shortfall != nil {
			p := problem(http.StatusUnprocessableEntity, "archive: %v", shortfall)
			p.Loaded = &loaded
			return nil, p
		}
		return &body[answer.Loaded]{loaded}, nil
	})
}
