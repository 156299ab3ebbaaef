package record_test

import (
	"fmt"
	"runtime"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestAWitnessThatASummaryNamesTooIsChargedOnce(t *testing.T) {
	var held []*record.Teller
	name := func(network string, boots ...string) int64 {
		for _, boot := range boots {
			for i := range 1000 {
				held = append(held, record.Intern(network, "head-end", record.JoinBoot(boot, fmt.Sprint("meter-", i)), "grid", "sensor"))
			}
		}
		return record.Footprint(network, "")
	}
	if records, summary, both := name("by-records", "b1"), name("by-summary", ""), name("by-both", "", "b1"); both > records || summary < records*9/10 {
		t.Errorf("records take %d bytes, a summary %d, and both %d", records, summary, both)
	}
	runtime.KeepAlive(held)
}
