package store_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/store"
)

func TestDamageThatWasNotMendedIsFoundAgainFirstAfterARestart(t *testing.T) {
	script, d := newScript(60, 1000), simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, script.Play(st, 0, 55))
	for st.Usage().Scrubbed < 15 {
		_, err := st.Scrub(1)
		must(t, err)
	}
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 1000)
	if err := script.Verify(st, 0, 5); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
	must(t, script.Play(st, 55, 60))

	st = open(t, d.Mount())
	for st.Usage().Scrubbed < 20 {
		_, err := st.Scrub(1)
		must(t, err)
	}
	if st.Usage().MissingBlocks == 0 {
		t.Error("the broker has forgotten its gap until the scrub's next pass")
	}
}
