package fileimport_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport/mapping"
)

func TestAMappingsCrosswalkGivesNoNameThatIsNone(t *testing.T) {
	t.Parallel()
	for row, refusal := range map[string]string{
		"b,#N/A": "spreadsheet's error", "#REF!,shelter/2": "spreadsheet's error", "b,shelter/#N/A": "spreadsheet's error", "12-Mar,shelter/2": "as a date",
		"b,shelter/nan": "may be a name", "b,shelter/TBC": "may be a name", "b,ND": "may be a name",
		"b,NA": "", "b,n/a": "", "b,-": "", "b,ingen": "",
	} {
		names := write(t, "names.csv", "id,thing\na,shelter/1\n"+row+"\n")
		text := strings.Replace(sheltersMapping, "[time]", fmt.Sprintf("crosswalk = %q\n[file]\nblank = ['ingen']\n[time]", names), 1)
		m, err := mapping.Load(write(t, "mapping.toml", text))
		if err != nil {
			if refusal == "" || !strings.Contains(err.Error(), refusal) {
				t.Errorf("%s gave %v", row, err)
			}
		} else if name, _ := m.Scope().NameOf("", "b"); refusal != "" || name != "shelter/b" {
			t.Errorf("%s is taken, and b is %s", row, name)
		}
	}
}

func TestAMappingsCrosswalkKeepsANameThatLooksLikeNone(t *testing.T) {
	t.Parallel()
	for _, thing := range []string{"shelter/Nan", "shelter/Nat", "shelter/ND", "shelter/NO", "shelter/0"} {
		names := write(t, "names.csv", "id,thing\na,shelter/1\nb,"+thing+"\n")
		m, err := mapping.Load(write(t, "mapping.toml", strings.Replace(sheltersMapping, "[time]", fmt.Sprintf("crosswalk = %q\n[time]", names), 1)))
		if err != nil {
			t.Fatal(err)
		}
		if name, _ := m.Scope().NameOf("", "b"); name != thing {
			t.Errorf("b is %s, want %s", name, thing)
		}
	}
}
