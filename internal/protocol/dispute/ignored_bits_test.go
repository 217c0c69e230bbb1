package dispute

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The first rules execute a request with unknown fields, and take no notice of Rejection.More.
// So the brokers list only the event at its offset.
func TestAWorkerCannotSpoilTheProofOfItsCommitWithBitsThatTheRulesIgnore(t *testing.T) {
	for name, more := range map[string][]byte{"the next event": {1}, "no event": {0}} {
		for offset := range uint64(2) {
			commit := &wire.Commit{Lanes: []*wire.LaneCommit{{Offset: 2, Rejections: []*wire.Rejection{{More: more}}}}}
			request, err := keys.Credential(0, identity.Worker).SignRequest(keys.Cluster, &wire.Request{
				Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}},
			})
			if err != nil {
				t.Fatal(err)
			}
			p := proved("pay 10")
			event := p.Event.Query.GetEvent()
			event.Offset, p.Event.Attestations = offset, nil
			attested(p.Event)
			record := &wire.GroupRecord{Request: request.ID[:], To: 2}
			listed := []*wire.GroupRecord{{Request: request.ID[:], To: 1, Kind: wire.GroupRecord_REJECTION}}[offset:]
			covering := &wire.RecordsQuery{Topic: event.Topic, Lane: &event.Lane, Offset: &event.Offset}
			p.Requests, p.Records = [][]byte{wire.Encode(request.Signed)}, []*wire.Attested{
				attested(&wire.Attested{
					Query:  &wire.Query{Attest: true, Question: &wire.Query_Records{Records: covering}},
					Answer: &wire.QueryAnswer{Records: []*wire.GroupRecord{record}},
				}),
				attested(&wire.Attested{Query: RejectionsQuery(event, record), Answer: &wire.QueryAnswer{Records: listed}}),
			}
			if e, err := VerifyEvent(keys.Cluster, p); err != nil || len(e.WorkerKeys) != 1+len(listed) {
				t.Errorf("with bits for %s, the proof of offset %d: %v", name, offset, err)
			}
		}
	}
}
