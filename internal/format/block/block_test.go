package block

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

type keyring map[string]*trust.Root

func (k keyring) Verify(network string, _ trust.KeyID, purpose string, msg, sig []byte) error {
	if k[network] == nil || !k[network].PublicKey().Verify(purpose, msg, sig) {
		return errors.New("bad signature")
	}
	return nil
}

func newKeyring(t *testing.T) keyring {
	keys := keyring{}
	for _, name := range []string{"norvale", "tessaly"} {
		root, err := trust.NewRoot(name)
		if err != nil {
			t.Fatal(err)
		}
		keys[name] = root
	}
	return keys
}

func reports(n int) (span frontier.Span, records []record.Record) {
	var things []string
	for i := 0; len(things) < 7; i++ {
		if name := fmt.Sprint("road/", i); record.PartitionOf(name) == 3 {
			things = append(things, name)
		}
	}
	for i := range n {
		records = append(records, record.Record{
			Thing: things[i*5%7], Attribute: "status", Seq: uint64(i), Value: record.TextValue("open"),
			Teller: record.Intern("norvale", fmt.Sprint("crew-", i%3), "b", "Roads", "crew"),
			Stamp:  record.Stamp{Era: 1, Earliest: int32(i), Latest: int32(i + 4)},
		})
	}
	log := frontier.Log{Origin: "norvale", Life: 1, Partition: 3, Lane: frontier.Bulk}
	return frontier.Span{Log: log, Range: frontier.Range{From: 10, To: 10 + uint64(n)}}, records
}

func sealed(s Set, by Signer) Block {
	b := s.Pack()
	b.Seal = s.Sign(by)
	return b
}

func TestCuttingAndJoiningKeepEveryPosition(t *testing.T) {
	span, records := reports(300)
	packed := Sort(span, records).Pack()
	whole, err := packed.Open()
	if err != nil {
		t.Fatal(err)
	}
	var cuts []Set
	for _, r := range []frontier.Range{{From: 0, To: 11}, {From: 11, To: 250}, {From: 250, To: 260}, {From: 260, To: 999}} {
		cut := whole.Cut(r)
		if at := cut.Span.Range; !reflect.DeepEqual(cut.Unsort(), records[at.From-10:at.To-10]) || !whole.Agrees(cut) || !cut.Agrees(whole) {
			t.Fatalf("the cut %s has the wrong records", cut.Span)
		}
		cuts = append(cuts, cut)
	}
	if !reflect.DeepEqual(Join(cuts), whole) {
		t.Fatal("the cuts do not join into the whole")
	}
}

func TestOnlyWhatTheOriginSignedVerifies(t *testing.T) {
	keys := newKeyring(t)
	set := Sort(reports(100))
	good := sealed(set, keys["norvale"])
	if newest, err := good.Verify(keys); err != nil || newest[1] != 99 {
		t.Fatalf("a good block gave %v, %v", newest, err)
	}
	altered := func(change func(*record.Record)) Set {
		span, records := reports(100)
		change(&records[50])
		return Sort(span, records)
	}
	for name, spoil := range map[string]func(*Block){
		"a changed value": func(b *Block) { b.Body = altered(func(r *record.Record) { r.Value.Text = "shut" }).Pack().Body },
		"a changed stamp": func(b *Block) { b.Body = altered(func(r *record.Record) { r.Stamp.Earliest++ }).Pack().Body },
		"another origin":  func(b *Block) { b.Span.Log.Origin = "tessaly" },
		"another key":     func(b *Block) { b.Seal = set.Sign(keys["tessaly"]) },
		"another range":   func(b *Block) { b.Span.Range = frontier.Range{From: 11, To: 111} },
		"another lane":    func(b *Block) { b.Span.Log.Lane = frontier.Urgent },
		"no seal":         func(b *Block) { b.Seal = nil },
		"a stray thing":   func(b *Block) { *b = sealed(altered(func(r *record.Record) { r.Thing = "x" }), keys["norvale"]) },
		"home-only":       func(b *Block) { *b = sealed(altered(func(r *record.Record) { r.HomeOnly = true }), keys["norvale"]) },
	} {
		b := sealed(set, keys["norvale"])
		spoil(&b)
		if _, err := b.Verify(keys); err == nil {
			t.Errorf("a block with %s verified", name)
		}
	}
}

func TestAReceiptProvesAllOfAThingsRecords(t *testing.T) {
	keys := newKeyring(t)
	set := Sort(reports(100))
	b := sealed(set, keys["norvale"])
	for run := range set.Each {
		r, err := b.Receipt(run[0].Thing)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := r.Verify(keys); err != nil || !reflect.DeepEqual(got, run) {
			t.Fatalf("%s: %v", run[0].Thing, err)
		}
		r.Count, r.Rows = len(run)-1, record.AppendRows(nil, run[1:])
		if _, err := r.Verify(keys); err == nil {
			t.Fatalf("%s verified with a record missing", run[0].Thing)
		}
	}
	if r, err := b.Receipt("road/none"); r != nil || err != nil {
		t.Fatalf("an absent thing gave %v, %v", r, err)
	}
}
