package main

import (
	"encoding/json"
	"net/http"
	"reflect"
)

// checkCopies: a follower ends with what a fresh list gives.
func (c *checker) checkCopies() {
	for _, cp := range c.Copies {
		for name, fresh := range cp.Fresh {
			c.expect(followed, cp.Kept[name] == fresh || c.lacksOnlyRepeats(cp.Kept[name], fresh), "the follower of %s kept %q, but a fresh list has %s", cp.Network, cp.Kept[name], fresh)
		}
		c.expect(followed, len(cp.Kept) == len(cp.Fresh), "the follower of %s kept %d facts of %d", cp.Network, len(cp.Kept), len(cp.Fresh))
	}
}

// lacksOnlyRepeats reports whether two versions of a fact differ only in their count
// of inputs, and by no more than its repeats past the eighth, of which the feed does not tell.
func (c *checker) lacksOnlyRepeats(kept, fresh string) bool {
	var old, now map[string]any
	if json.Unmarshal([]byte(kept), &old) != nil || json.Unmarshal([]byte(fresh), &now) != nil {
		return false
	}
	untold := -8.0
	for _, r := range c.Reports {
		if r.Repeats != nil && r.Thing == now["thing"] && r.Attribute == now["attribute"] {
			untold++
		}
	}
	had, _ := old["input_count"].(float64)
	has, _ := now["input_count"].(float64)
	delete(old, "input_count")
	delete(now, "input_count")
	return had < has && has-had <= untold && reflect.DeepEqual(old, now)
}

// checkRevocation: at rest the source has no token and no weight anywhere. No other source is ever touched.
func (c *checker) checkRevocation() {
	for store, refuses := range c.Revoked.Refuses {
		c.expect(revoked, refuses, "%s still takes the token of %s", store, c.Revoked.Source)
	}
	for _, read := range c.Reads {
		for _, row := range read.Answer.Rows {
			meant, is := row.Teller == c.Revoked.Teller, row.Role == "revoked"
			if read.Kind == fact && (is || meant && read.Final) {
				c.expect(revoked, meant == is, "%v gives %v the role %s", read, row.name(row.Seq), row.Role)
			}
		}
	}
}

// checkCodes: a sound call fails only in a way that tells its sender to try again,
// and only a read that allows it is stale.
func (c *checker) checkCodes() {
	for _, code := range c.Codes {
		documented := code.Status/100 == 2 || code.Status == http.StatusTooManyRequests || code.Status == http.StatusServiceUnavailable ||
			code.Status == http.StatusNotFound && code.Path == "/v1/fact" || code.Status == http.StatusUnauthorized && code.Path == "/v1/me"
		c.expect(failsOpenly, documented, "%s gave %d, %d times, such as %s", code.Path, code.Status, code.Times, code.Example)
	}
	for _, read := range c.Reads {
		if read.Answer.Stale {
			c.expect(failsOpenly, read.MayBeStale, "%v is stale unasked", read)
		}
	}
}
