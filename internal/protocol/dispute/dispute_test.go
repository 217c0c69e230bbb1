package dispute

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

var keys = identitytest.New(4, 1).Cheap()

// proved has every broker attest that the first event of a real batch was this one.
func proved(value string) *wire.EventProof {
	b := statetest.New(keys).OpenProducer(1, "").Next(statetest.Event(0, "pay 10"), statetest.Event(0, "pay 20"))
	event := statetest.Event(0, value)
	return &wire.EventProof{Event: attested(&wire.Attested{
		Query: &wire.Query{Attest: true, Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: uint32(identitytest.TopicID)}}},
		Answer: &wire.QueryAnswer{Event: &wire.EventFacts{
			Event: event.Append(nil), Member: 1, Key: b.Key[:], Session: uint64(b.Session), Sequence: b.Sequence, Acked: b.Acked,
			Cursor: b.Cursor, Leaves: slices.Concat(b.Events[0].Leaf[:], b.Events[1].Leaf[:]), Signature: b.Signature(),
		}},
	})}
}

func attested(a *wire.Attested) *wire.Attested {
	for broker := range keys.Cluster.Members() {
		a.Attestations = append(a.Attestations, keys.Notary(wire.Seat(broker)).Sign(evidence.DomainAttestation, evidence.Attestation(a.Query, a.Answer)))
	}
	return a
}

func TestNotEvenAllBrokersCanProveWhatTheKeyDidNotSign(t *testing.T) {
	if _, err := VerifyEvent(keys.Cluster, proved("pay 10")); err != nil {
		t.Fatal(err)
	}
	if _, err := VerifyEvent(keys.Cluster, proved("pay 99")); err == nil {
		t.Fatal("an invented event was proved")
	}
}

func TestNotEvenAllBrokersCanPutACommitUnderAWorkersSignature(t *testing.T) {
	worker := keys.Credential(2, identity.Worker)
	commit := &wire.Commit{Worker: 7, Lanes: []*wire.LaneCommit{{Epoch: 3, Offset: 2, Rejections: []*wire.Rejection{{Reason: "no funds"}}}}}
	request, err := worker.SignRequest(keys.Cluster, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}}})
	if err != nil {
		t.Fatal(err)
	}
	genuine := wire.Encode(request.Signed)
	request.Signed.Signature[0]++
	var signed []byte
	for name, forge := range map[string]func(commit, rejection *wire.GroupRecord){
		"a signature":     func(_, _ *wire.GroupRecord) { signed = wire.Encode(request.Signed) },
		"another lane":    func(c, _ *wire.GroupRecord) { c.Lane++ },
		"another event":   func(_, r *wire.GroupRecord) { r.From++ },
		"":                func(_, _ *wire.GroupRecord) {},
		"more offsets":    func(c, _ *wire.GroupRecord) { c.To++ },
		"another epoch":   func(c, _ *wire.GroupRecord) { c.Epoch++ },
		"another worker":  func(c, _ *wire.GroupRecord) { c.Worker++ },
		"another member":  func(c, _ *wire.GroupRecord) { c.Member++ },
		"another reason":  func(_, r *wire.GroupRecord) { r.Reason = "fraud" },
		"another request": func(c, r *wire.GroupRecord) { c.Request, r.Request = nil, nil },
	} {
		records := []*wire.GroupRecord{
			{Epoch: 3, Worker: 7, Member: 2, Request: request.ID[:], To: 2},
			{Epoch: 3, Worker: 7, Member: 2, Request: request.ID[:], To: 1, Kind: wire.GroupRecord_REJECTION, Reason: "no funds"},
		}
		signed = genuine
		forge(records[0], records[1])
		p, covering := proved("pay 10"), &wire.RecordsQuery{Topic: uint32(identitytest.TopicID), Lane: new(uint32(0)), Offset: new(uint64(0))}
		p.Requests, p.Records = [][]byte{signed}, []*wire.Attested{attested(&wire.Attested{
			Query: &wire.Query{Attest: true, Question: &wire.Query_Records{Records: covering}}, Answer: &wire.QueryAnswer{Records: records},
		})}
		if e, err := VerifyEvent(keys.Cluster, p); (err == nil) != (name == "") || err == nil && e.WorkerKeys[records[0]] != worker.Peer.Key {
			t.Errorf("with %q forged: %v", name, err)
		}
	}
}

func TestAFileHoldsExactlyOneWholeProof(t *testing.T) {
	file := EncodeEvent(proved("pay 10"))
	for _, bad := range [][]byte{nil, file[:len(file)/2], slices.Concat(file, file)} {
		if _, _, err := Decode(bad); err == nil {
			t.Errorf("%q was read", bad)
		}
	}
}

func FuzzVerifyEvent(f *testing.F) {
	f.Add(wire.Encode(proved("pay 10")))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := &wire.EventProof{}
		if wire.Decode(data, p) != nil {
			return
		}
		if e, err := VerifyEvent(keys.Cluster, p); err == nil {
			if _, value := e.Event.KeyValue(); string(value) != "pay 10" || e.Offset != 0 || e.Facts.Member != 1 {
				t.Fatalf("proved %+v", e)
			}
		}
	})
}

// rejected is a proof with a worker's request, a page for its commit, and a page for its rejection of the event.
func rejected(t *testing.T) *wire.EventProof {
	commit := &wire.Commit{Lanes: []*wire.LaneCommit{{Offset: 2, Rejections: []*wire.Rejection{{Offset: 0}, {Offset: 1}}}}}
	request, err := keys.Credential(0, identity.Worker).SignRequest(keys.Cluster, &wire.Request{
		Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	p := proved("pay 10")
	p.Requests = [][]byte{wire.Encode(request.Signed)}
	for _, r := range []*wire.GroupRecord{{Request: request.ID[:], To: 2}, {Request: request.ID[:], To: 1, Kind: wire.GroupRecord_REJECTION}} {
		covering := &wire.RecordsQuery{Topic: uint32(identitytest.TopicID), Kind: r.Kind, Lane: new(uint32(0)), Offset: new(uint64(0))}
		p.Records = append(p.Records, attested(&wire.Attested{
			Query: &wire.Query{Attest: true, Question: &wire.Query_Records{Records: covering}}, Answer: &wire.QueryAnswer{Records: []*wire.GroupRecord{r}},
		}))
	}
	return p
}

func TestTruePagesCannotBeArrangedToMislead(t *testing.T) {
	if _, err := VerifyEvent(keys.Cluster, rejected(t)); err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*wire.EventProof){
		"a signed commit without its rejection": func(p *wire.EventProof) { p.Records = p.Records[:1] },
		"one commit shown as two":               func(p *wire.EventProof) { p.Records = append(p.Records, p.Records[0]) },
	} {
		p := rejected(t)
		edit(p)
		if _, err := VerifyEvent(keys.Cluster, p); err == nil {
			t.Errorf("%s was proved", name)
		}
	}
}
