package queries

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A reader follows only brokers whose lists end at its outline's term.
func TestAnOutlineNamesOnlyAListedRecovery(t *testing.T) {
	const unlisted = 5
	for _, listed := range []control.Recoveries{nil, {{Term: 9, Height: 51}}} {
		r, doubts := newRig(1), listed.WithUnlisted(unlisted)
		config := proto.CloneOf(r.keys.Cluster.Config)
		config.Rules = uint32(identity.FourthRules)
		cluster, err := r.keys.Cluster.Instead(config)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range r.servers {
			s.cfg.Trust, s.cfg.Recoveries = identity.NewTrust(cluster), func() control.Recoveries { return doubts }
			s.Outlined(&state.Outcome{Height: height, Cluster: cluster, Lanes: state.New(cluster).Lanes(), Recoveries: listed})
		}
		outline := &wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: cluster.Topic(identitytest.TopicID).GetName()}}
		if got, err := r.ask(0, identity.Reader, outline); err != nil || got.Answer.Recovery != listed.Term() {
			t.Errorf("the outline names %d, not %d: %v", got.GetAnswer().GetRecovery(), listed.Term(), err)
		}
		if got, err := r.ask(0, identity.Reader, commits(nil)); err != nil || got.Answer.Recovery != doubts.Term() {
			t.Errorf("a page of a proof names %d, not %d: %v", got.GetAnswer().GetRecovery(), doubts.Term(), err)
		}
	}
}
