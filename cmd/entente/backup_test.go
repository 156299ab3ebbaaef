package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

func TestNoBackupFromBeforeALossIsOverwritten(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store := l.Select("norvale", lab.Store)[0]
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_URL="+store.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "DATA="+store.Dir)
	person.must(`entente report bridge/1 status closed --token= --dir ` + l.Dir + `; entente backup nightly; cp nightly first`)
	l.Do("kill", store.Name)
	person.must(`rm -r $DATA/*`)
	l.Do("start", store.Name)
	person.must(`until entente status --stale; do sleep 0.2; done; entente accept-loss`)
	person.refused(`entente backup nightly`, "that the new backup lacks")
	person.must(`cmp nightly first && rm nightly.* && entente restore nightly`)
	person.must(`entente backup nightly && cmp nightly.* first && rm nightly.*`)
	person.must(`entente backup nightly && ! ls nightly.*`)
}

func TestAnEarlierFileIsReplacedOnlyIfItsLabelShowsItNeedless(t *testing.T) {
	t.Parallel()
	network, err := admin.New("norvale", 3, admin.Spec{Name: "store", Role: trust.RoleStore, Address: "store:1"})
	if err != nil {
		t.Fatal(err)
	}
	backup := func(records int64, losses string) []byte {
		var file bytes.Buffer
		label := archive.Label{Network: "norvale", Extent: &archive.Extent{Records: map[frontier.Life]int64{1: records}}, Losses: losses}
		w, err := archive.NewWriter(&file, label, network.Nodes["store"].Identity, network.State.Recipients("norvale"))
		if err != nil || w.Close() != nil {
			t.Fatal(err)
		}
		return file.Bytes()
	}
	beforeLoss, spoilt := backup(5, ""), backup(5, "one")
	spoilt[len(archive.FirstLine)+12] ^= 1
	for name, c := range map[string]struct {
		earlier        []byte
		aside, refused bool
	}{
		"a smaller one":                       {earlier: backup(5, "one")},
		"an empty file":                       {},
		"a fuller one":                        {earlier: backup(7, "one"), refused: true},
		"one whose count a loss has made up":  {earlier: beforeLoss, aside: true},
		"the same, without its end":           {earlier: beforeLoss[:len(beforeLoss)-20], aside: true},
		"one whose label is damaged":          {earlier: spoilt, aside: true},
		"one whose first sector reads as nil": {earlier: slices.Concat(make([]byte, 64), beforeLoss[64:]), aside: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			older, newer := filepath.Join(t.TempDir(), "nightly"), filepath.Join(t.TempDir(), "draft")
			if os.WriteFile(older, c.earlier, 0o600) != nil || os.WriteFile(newer, backup(6, "one"), 0o600) != nil {
				t.Fatal("cannot write")
			}
			err := makeWay(newer, older)
			aside, _ := filepath.Glob(older + ".*")
			if (err != nil) != c.refused || len(aside) == 1 != c.aside {
				t.Fatalf("it gives %v, and sets aside %v", err, aside)
			}
			if kept, _ := os.ReadFile(append(aside, older)[0]); !bytes.Equal(kept, c.earlier) {
				t.Error("the earlier file has changed")
			}
		})
	}
}

func TestARestoreListsWhomItLetsIn(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store := l.Select("norvale", lab.Store)[0]
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_URL="+store.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "DATA="+store.Dir)
	person.must(`for name in before since; do entente source enrol $name --authority Roads --level responder; done; entente source revoke before
		entente backup nightly; entente restore nightly 2> said; ! test -s said`)
	l.Do("kill", store.Name)
	person.must(`rm -r $DATA/*`)
	l.Do("start", store.Name)
	person.must(`until entente status --stale; do sleep 0.2; done; entente restore nightly 2> said; grep '"since" (source)' said && ! grep '"before"' said`)
}
