package requests_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// refuse has some brokers refuse the latest request in these words.
func (r *rig) refuse(words string, brokers ...int) {
	r.words = words
	r.execute(&wire.Result{Refusal: &wire.Refusal{Code: wire.Refusal_LIMIT}}, brokers...)
}

func TestARefusalHasOnlyWordsThatAnHonestBrokerGave(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	o := r.submit(c)
	r.refuse("empty your folder", 0, 1)
	r.refuse("too many workers", 2)
	r.refuse("too many workers", 3, 4)
	if o.calls != 1 || o.err.Error() != "refused: too many workers" || !errors.Is(o.err, client.ErrLimit) {
		t.Errorf("got %+v", o)
	}

	o = r.submit(c)
	r.refuse("empty your folder", 0, 1)
	r.refuse("too many workers", 2, 3)
	if r.RunFor(time.Second); o.calls != 1 || o.err.Error() != "refused: over a limit" {
		t.Errorf("with no words in common, got %+v", o)
	}
}
