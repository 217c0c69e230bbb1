package store

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/keep"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// listing is a folder that has these loose bundles.
type listing struct {
	keep.Disk
	loose []batch.Ref
}

func (l listing) Loose() []batch.Ref { return l.loose }

// The list is longer than any one frame, and takes longer to send than either end waits for a word.
func TestAStoreWithMillionsOfLooseBundlesIsAccepted(t *testing.T) {
	r := newRig(t, 1)
	s, address := r.stores[0], r.keys.Cluster.Stores(self)[0]
	s.Kill()
	r.RunFor(2 * time.Second)
	loose := make([]batch.Ref, 2_000_000)
	for i := range loose {
		loose[i].Number = uint64(i)
	}
	s.Machine.Link = &simhost.Link{BytesPerSecond: 25 << 20}
	s.Process, s.trust, s.disk = r.start(s.Machine)
	s.Store = Start(Config{
		Loop: s.Loop, Network: s.Network, Trust: s.trust, Self: self, Address: address, Disk: listing{s.disk, loose},
		Log: s.Log, Fatal: r.fatal, Credential: r.keys.Credential(self, identity.Broker), Serving: func(bool) {},
	})
	r.awaitServing()
	if got := r.voter.connected[r.id(s)]; !slices.Equal(got, loose) {
		t.Errorf("the voter learnt of %d of %d bundles", len(got), len(loose))
	}
}
