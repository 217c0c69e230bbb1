package main

import (
	"regexp"
	"testing"
)

// The seed's first faults among brokers are an outage and a lost disk.
func TestAShortAuditFindsEveryPromiseKept(t *testing.T) {
	playsInRealTime(t)
	out := succeed(t, "audit", "--from=21", "--duration=10s", "--rate=300")
	if !regexp.MustCompile(`acknowledged-is-stored +[1-9]`).MatchString(out) {
		t.Errorf("nothing was acknowledged:\n%s", out)
	}
}
