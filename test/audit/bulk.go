package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	bulkPrefix = "bulk-" // of a bulk source's name, before the tag
	hauliers   = 4       // bulk sources in a network
	// Bulk sources go round this many things, so most of their reports are superseded.
	bulkThings = 5000
	sampled    = 16 // of those things are read one by one
)

func bulkThing(tag string, seq int) string {
	return fmt.Sprint([]string{"bridge", "gauge"}[seq%2], "/", tag, "-bulk-", seq%bulkThings)
}

// bulkContent is what a bulk source says under a number, so a record need not keep it.
func bulkContent(tag string, t Teller, seq int) Content {
	value := "open"
	if (seq+seq/bulkThings+len(t.Level))%7 == 0 {
		value = "closed"
	}
	return Content{Seq: seq, Thing: bulkThing(tag, seq), Attribute: "status", Value: value}
}

// A haulier is a source that sends large batches, in the compact encoding.
type haulier struct {
	Teller
	run   *run
	api   *api
	rng   *rand.Rand
	token string
	made  int // reports so far
}

func (r *run) enrolHauliers(ctx context.Context) ([]*haulier, error) {
	if r.bulk == 0 {
		return nil, nil
	}
	var all []*haulier
	for _, a := range r.apis {
		for i := range hauliers {
			teller := Teller{a.name, fmt.Sprint(bulkPrefix, r.record.Tag, "-", i), "boot 1", a.name + " depot", a.Levels[i%len(a.Levels)]}
			token, err := a.enrol(ctx, r.patience, teller)
			if err != nil {
				return nil, err
			}
			all = append(all, &haulier{teller, r, a, r.random(), token, 0})
		}
	}
	return all, nil
}

// pileUp saves the backlog, if there is to be one, behind a cut.
func (r *run) pileUp(ctx context.Context, l *lab, bulk []*haulier) error {
	const batch = 5000
	if r.backlog == 0 {
		return nil
	}
	if err := l.fault("cut"); err != nil {
		return err
	}
	var all sync.WaitGroup
	for _, h := range bulk {
		all.Go(func() {
			for h.made < r.backlog/hauliers && ctx.Err() == nil {
				h.upload(ctx, batch)
			}
		})
	}
	all.Wait()
	sleep(ctx, 15*time.Second) // until it has been packed, and is no longer news
	return l.fault("heal")
}

// upload saves the next reports, and returns them with the store that was tried last.
func (h *haulier) upload(ctx context.Context, count int) (u *Upload, store int) {
	r := h.run
	u = &Upload{Teller: h.Teller, First: h.made + 1, Count: count, Made: r.clock.now()}
	h.made += count
	r.locked(func() { r.record.Uploads = append(r.record.Uploads, u) })
	store = h.rng.IntN(len(h.api.URLs))
	await(ctx, 3*r.patience, func() bool {
		store++
		return h.try(ctx, u, store)
	})
	return u, store
}

// work uploads until writing ends, and sends one batch in four again to another store.
func (h *haulier) work(ctx, writing context.Context) {
	r := h.run
	var sent []*Upload
	for writing.Err() == nil {
		pause := time.Duration(h.rng.IntN(2000)) * time.Millisecond
		u, store := h.upload(ctx, 1+int(pause.Seconds()*float64(r.bulk))/hauliers)
		if sent = append(sent, u); h.rng.IntN(4) == 0 {
			h.try(ctx, pick(h.rng, sent[max(0, len(sent)-20):]), store+1)
		}
		sleep(writing, pause)
		r.rest(writing)
	}
}

// try sends an upload once, records the answer, and reports whether it was final.
func (h *haulier) try(ctx context.Context, u *Upload, store int) bool {
	r := h.run
	rows := make([]Content, u.Count)
	for i := range rows {
		rows[i] = bulkContent(r.record.Tag, h.Teller, u.First+i)
	}
	body := encodeBatch(h.Boot, rows)
	try := Try{Store: h.api.URLs[store%len(h.api.URLs)]}
	try.Start = r.clock.now()
	got, err := h.api.send(ctx, readLimit, try.Store+"/v1/observations", h.token, compactType, string(body))
	try.End = r.clock.now()
	var ids [][]byte
	if err == nil {
		err = got.failure()
	}
	if err == nil {
		ids, try.Refused, err = decodeReceipt(got.body, u.Count)
	}
	if err != nil {
		try.Error = err.Error()
	} else {
		try.ID = fmt.Sprintf("%x", sha256.Sum256(bytes.Join(ids, nil)))
	}
	r.locked(func() { u.Tries = append(u.Tries, try) })
	return err == nil || try.Refused
}

// A Tally stands for one bulk source's rows in an export.
type Tally struct {
	Times   []byte // how often each number came
	Altered int    // rows that are not what the source said
}

func (r Row) bulk() bool { return strings.HasPrefix(r.Source, bulkPrefix) }

func (t Teller) key() string { return fmt.Sprint(t) }

func (a *Answer) tally(tag string, row Row) {
	if a.Tallies == nil {
		a.Tallies = map[string]*Tally{}
	}
	t := a.Tallies[row.key()]
	if t == nil {
		t = &Tally{}
		a.Tallies[row.key()] = t
	}
	if row.Seq < 1 || row.Seq > 1<<30 || row.Content != bulkContent(tag, row.Teller, row.Seq) {
		t.Altered++
		return
	}
	t.Times = append(t.Times, make([]byte, max(0, row.Seq+1-len(t.Times)))...)
	t.Times[row.Seq] = min(t.Times[row.Seq], 100) + 1
}
