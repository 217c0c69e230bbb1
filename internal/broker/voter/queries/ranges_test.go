package queries

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// Two of seven are out, so there is no quorum without the first.
func TestRangesNeedAQuorumThatHasExecutedWhatItAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		accepted      uint64
		votes         bool
		version       uint64 // added to the client's
		atOnce, later bool
	}{
		"it is up to date":             {accepted: height, votes: true, atOnce: true, later: true},
		"it has accepted another":      {accepted: height + 1, votes: true, later: true},
		"it has accepted two more":     {accepted: height + 2, votes: true},
		"it does not vote":             {accepted: height},
		"it has a later configuration": {accepted: height, votes: true, version: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			for i, s := range r.servers {
				cluster := r.keys.Cluster
				if s.cfg.Accepted = func() (uint64, bool) { return height, i < 5 }; i == 0 {
					s.cfg.Accepted = func() (uint64, bool) { return test.accepted, test.votes }
					config := proto.CloneOf(cluster.Config)
					config.Version += test.version
					var err error
					if cluster, err = cluster.Instead(config); err != nil {
						t.Fatal(err)
					}
				}
				s.Outlined(&state.Outcome{Height: height, Cluster: cluster, Lanes: state.New(cluster).Lanes()})
			}
			trust, credential := identity.NewTrust(r.keys.Cluster), r.keys.Credential(0, identity.Reader)
			p := r.Machine("client").Start(trust, credential)
			answered := false
			query.NewClient(client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential})).
				Ranges(identitytest.TopicID, []uint32{0}, time.Minute, func(_ []uint64, err error) { answered = err == nil })
			if r.RunFor(time.Second); answered != test.atOnce {
				t.Errorf("at first, answered is %v", answered)
			}
			r.servers[0].Executed(height + 1)
			if r.RunFor(time.Second); answered != test.later {
				t.Errorf("after the next block, answered is %v", answered)
			}
		})
	}
}
