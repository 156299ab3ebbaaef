package main

import (
	"net/http"
)

// checkCopies: a follower ends with what a fresh list gives.
func (c *checker) checkCopies() {
	for _, cp := range c.Copies {
		for name, fresh := range cp.Fresh {
			c.expect(followed, cp.Kept[name] == fresh, "the follower of %s kept %q, but a fresh list has %s", cp.Network, cp.Kept[name], fresh)
		}
		c.expect(followed, len(cp.Kept) == len(cp.Fresh), "the follower of %s kept %d facts of %d", cp.Network, len(cp.Kept), len(cp.Fresh))
	}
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
