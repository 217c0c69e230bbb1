package queries

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const height = 100

// history has records at rising heights, and gives one height's at each read.
type history struct {
	History // for what no test asks
	records []*wire.GroupRecord
	floor   uint64
	err     error
}

func (h *history) Records(_ wire.TopicID, above uint64) ([]*wire.GroupRecord, uint64, error) {
	if above < h.floor {
		return nil, 0, datadir.ErrTrimmed
	}
	return slices.DeleteFunc(slices.Clone(h.records), func(r *wire.GroupRecord) bool { return r.Height != above+1 }), above + 1, h.err
}

func (*history) HeightBefore(wire.TopicID, int64) (uint64, error)  { return 0, nil }
func (*history) HeightBeforeEvent(lane.ID, uint64) (uint64, error) { return 0, nil }
func (*history) EndAt(lane.ID, uint64) (uint64, error)             { return 7, nil }
func (*history) OffsetAt(lane.ID, int64) (uint64, error)           { return 7, nil }

func (*history) HeadAt(_ lane.ID, end uint64) (lane.Head, error) { return lane.Head{End: end}, nil }

func (*history) Since(time int64) func(uint64, int64) bool { return control.Steps{}.Since(time) }

func (*history) SourceOf(lane.ID, uint64) (datadir.Source, error) {
	return datadir.Source{}, datadir.ErrMissing
}

type rig struct {
	*simhost.World
	keys      *identitytest.Keys
	histories []*history
	servers   []*Server
}

// newRig starts seven brokers whose commit of offset i is at the height heights[i].
func newRig(heights ...uint64) *rig { return newRigWith(func(*wire.Cluster) {}, heights...) }

func newRigWith(edit func(*wire.Cluster), heights ...uint64) *rig {
	keys := identitytest.New(7, 1, edit, func(c *wire.Cluster) {
		c.Topics[0].Readers, c.Groups[0].Members = []uint32{0}, []uint32{0}
	}).Cheap()
	r := &rig{World: simhost.New(1), keys: keys}
	var records []*wire.GroupRecord
	for i, h := range heights {
		records = append(records, &wire.GroupRecord{
			Group: identitytest.Group, Height: h, From: uint64(i), To: uint64(i + 1), Reason: strings.Repeat("x", 2000),
		})
	}
	for id := range wire.MemberID(7) {
		trust, h := identity.NewTrust(keys.Cluster), &history{records: records}
		p := r.Machine(keys.Cluster.Member(id).Address).Start(trust, keys.Credential(id, identity.Broker))
		s := New(Config{
			Loop: p.Loop, Network: p.Network, Trust: trust, Notary: keys.Notary(wire.Seat(id)), History: h,
			Evidence: evidence.NewKeeper(evidence.Config{Loop: p.Loop, Trust: trust, Disk: p.Disk, Log: p.Log}),
		})
		s.Executed(height)
		r.histories, r.servers = append(r.histories, h), append(r.servers, s)
	}
	return r
}

func (r *rig) ask(member wire.MemberID, role identity.Roles, q *wire.Query) (result *wire.Attested, err error) {
	trust, credential := identity.NewTrust(r.keys.Cluster), r.keys.Credential(member, role)
	p := r.Machine("client").Start(trust, credential)
	defer p.Kill()
	ended := false
	core := client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential})
	query.NewClient(core).Ask(q, 2*time.Second, func(a *wire.Attested, e error) { result, err, ended = a, e, true })
	r.RunUntil(time.Minute, func() bool { return ended })
	return result, err
}

func commits(from *wire.RecordsPlace) *wire.Query {
	return &wire.Query{Height: height, Attest: true, Question: &wire.Query_Records{
		Records: &wire.RecordsQuery{Group: identitytest.Group, Topic: uint32(identitytest.TopicID), From: from},
	}}
}

func TestPagesHoldEachRecordOnceDespiteLiarsAndLaggards(t *testing.T) {
	// More at one height than a page holds, a long quiet stretch, and one past the height asked for.
	heights := slices.Concat([]uint64{1}, slices.Repeat([]uint64{2}, 300), []uint64{3, 90, height, height + 1})
	r := newRig(heights...)
	r.histories[0].records, r.histories[1].records = nil, nil
	r.histories[2].err = datadir.ErrMissing
	r.servers[3].Executed(height - 1)
	var next uint64
	for from := (&wire.RecordsPlace{}); from != nil; {
		page, err := r.ask(0, identity.Worker, commits(from))
		if err != nil {
			t.Fatal(err)
		}
		if err := evidence.VerifyAttested(r.keys.Cluster, page); err != nil {
			t.Fatal(err)
		}
		for _, record := range page.Answer.Records {
			if record.From != next {
				t.Fatalf("got offset %d, want %d", record.From, next)
			}
			next++
		}
		from = page.Answer.Next
	}
	if int(next) != len(heights)-1 {
		t.Fatalf("got %d records of %d", next, len(heights)-1)
	}
}

func TestAnAttestedAnswerHasSignaturesToSpare(t *testing.T) {
	r := newRig(1)
	if page, err := r.ask(0, identity.Reader, commits(nil)); err != nil || len(page.Attestations) != r.keys.Cluster.Quorum() {
		t.Fatalf("got %v, %v", page, err)
	}
}

// History has a block a moment before the server learns in which era it was executed.
func TestABlockIsAttestedOnlyOnceItIsExecutedAndOnlyInItsEra(t *testing.T) {
	asked := commits(&wire.RecordsPlace{Height: height})
	for executed, answered := range map[uint64]bool{height - 1: false, height: true} {
		r := newRig(1, height)
		for _, s := range r.servers {
			s.Executed(executed)
			if reply := s.reply(&job{conn: asker{peer: r.keys.Credential(0, identity.Reader).Peer}, call: &wire.QueryCall{Query: asked}}); (reply.Answer != nil) != answered {
				t.Errorf("at height %d it answers %v", executed, reply)
			}
		}
	}
	r := newRig(1, height)
	_, recovered := r.keys.Recover(1, height, height)
	for _, s := range r.servers {
		s.Outlined(&state.Outcome{Cluster: recovered.Cluster})
	}
	if page, err := r.ask(0, identity.Reader, asked); err == nil {
		t.Errorf("a client of the first era took %v", page)
	}
}

// asker is a connection that only has a peer.
type asker struct {
	transport.Conn
	peer identity.Peer
}

func (a asker) Peer() identity.Peer { return a.peer }

// The question is not to be attested, so nothing else holds the answer back.
func TestABrokerSaysNothingOfAHeightThatItHasNotExecuted(t *testing.T) {
	r, q := newRig(1), commits(nil)
	q.Attest = false
	for _, s := range r.servers {
		s.Executed(height - 1)
	}
	if page, err := r.ask(0, identity.Reader, q); err == nil {
		t.Fatalf("got %v", page)
	}
}

func TestARecordIsFoundByItsRequest(t *testing.T) {
	r, q := newRig(1, 1, 1), commits(nil)
	r.histories[0].records[1].Request, q.GetRecords().Request = []byte("id"), []byte("id") // all brokers share the records
	if page, err := r.ask(0, identity.Reader, q); err != nil || len(page.Answer.Records) != 1 || page.Answer.Records[0].From != 1 {
		t.Fatalf("got %v, %v", page, err)
	}
}

func TestRecordsOfAnEarlierGroupOfAnotherTopicAreLeftOut(t *testing.T) {
	r := newRig(1, 1)
	r.histories[0].records[0].Topic, r.histories[0].records[1].Topic = 2, uint32(identitytest.TopicID)
	if page, err := r.ask(0, identity.Reader, commits(nil)); err != nil || len(page.Answer.Records) != 1 || page.Answer.Records[0].From != 1 {
		t.Fatalf("got %v, %v", page, err)
	}
}

// Records of the first rules name no topic, so only the present group's can be taken for the query's.
func TestRecordsOfNoKnownTopicAreOnlyForThoseWhoMayReadAll(t *testing.T) {
	r, q := newRig(1), commits(nil)
	r.histories[0].records[0].Group, q.GetRecords().Group = "deleted", "deleted"
	if page, err := r.ask(0, identity.Reader, q); err != nil || len(page.Answer.Records) != 1 {
		t.Errorf("a reader of every topic got %v, %v", page, err)
	}
	r.servers[0].cfg.Trust = identity.NewTrust(identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) {
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "closed", Lanes: 1, Readers: []uint32{1}})
	}))
	if answer, err := r.servers[0].answer(r.servers[0].cfg.History, r.keys.Credential(0, identity.Reader).Peer, q, &fetch{}); answer.GetRefusal().GetCode() != wire.Refusal_DENIED {
		t.Errorf("a reader of one topic got %v, %v", answer, err)
	}
}

func TestItTakesAnHonestBrokerToCallHistoryTrimmed(t *testing.T) {
	r := newRig(1)
	r.histories[0].floor, r.histories[1].floor = 5, 5
	if page, err := r.ask(0, identity.Reader, commits(nil)); err != nil || len(page.Answer.Records) != 1 {
		t.Fatalf("got %v, %v", page, err)
	}
	for _, h := range r.histories {
		h.floor = 5
	}
	if _, err := r.ask(0, identity.Reader, commits(nil)); !errors.Is(err, client.ErrTrimmed) {
		t.Fatalf("got %v", err)
	}
}

func TestTwoBrokersAreNotBelieved(t *testing.T) {
	r := newRig(1)
	for _, s := range r.servers[2:] {
		s.Executed(0)
	}
	if page, err := r.ask(0, identity.Reader, commits(nil)); err == nil {
		t.Fatalf("got %v", page)
	}
}

func TestQueriesNeedARoleAndTheTopicsAccessList(t *testing.T) {
	r := newRig(1)
	offsets := &wire.Query{Question: &wire.Query_Offsets{Offsets: &wire.OffsetsQuery{Topic: uint32(identitytest.TopicID)}}}
	event := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: uint32(identitytest.TopicID)}}}
	for _, q := range []*wire.Query{commits(nil), offsets, event} {
		_, outsider := r.ask(1, identity.Reader, q)
		_, producer := r.ask(0, identity.Producer, q)
		if !errors.Is(outsider, client.ErrDenied) || !errors.Is(producer, client.ErrDenied) {
			t.Errorf("%v: got %v and %v", q, outsider, producer)
		}
		limited, _ := r.servers[0].answer(r.servers[0].cfg.History, r.keys.Limited(0, identity.Reader, "topic:other").Peer, q, &fetch{})
		if limited.GetRefusal().GetCode() != wire.Refusal_DENIED {
			t.Errorf("%v: a reader of another topic got %v", q, limited)
		}
	}
	if _, err := r.ask(0, identity.Worker, event); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a worker asking for any event got %v", err)
	}
}

func FuzzQueries(f *testing.F) {
	f.Add(wire.Encode(commits(&wire.RecordsPlace{Height: 2, Skip: 1})))
	f.Add(wire.Encode(&wire.Query{Question: &wire.Query_EvidenceAgainst{EvidenceAgainst: 99}}))
	f.Add(wire.Encode(&wire.Query{Question: &wire.Query_Offsets{Offsets: &wire.OffsetsQuery{Topic: 1, Lanes: []*wire.LaneRange{{To: 3}}}}}))
	r := newRig(1, 2, 2)
	peer := r.keys.Credential(0, identity.Reader).Peer
	f.Fuzz(func(t *testing.T, data []byte) {
		q := &wire.Query{}
		if wire.Decode(data, q) != nil {
			return
		}
		first, _ := r.servers[0].answer(r.servers[0].cfg.History, peer, q, &fetch{})
		if second, _ := r.servers[1].answer(r.servers[1].cfg.History, peer, q, &fetch{}); !proto.Equal(first, second) {
			t.Fatalf("honest brokers answered %v and %v", first, second)
		}
	})
}

// Three brokers of seven can answer, and they agree on all but the height.
func TestAReadCanStartFromFPlusOneBrokersThoughOneIsBehind(t *testing.T) {
	for behind := range uint64(2) {
		r := newRig()
		cluster := r.keys.Cluster
		for i, at := range []uint64{height, height, height - behind} {
			r.servers[i].Outlined(&state.Outcome{Height: at, Cluster: cluster, Lanes: state.New(cluster).Lanes()})
		}
		outline := &wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: cluster.Topic(identitytest.TopicID).GetName()}}
		if _, err := r.ask(0, identity.Reader, outline); err != nil {
			t.Errorf("no outline with a broker that is behind by %d: %v", behind, err)
		}
	}
}

// archiveFrom has every lane from one offset on.
type archiveFrom struct {
	datadir.Archive
	offset uint64
}

func (a archiveFrom) Find(_ wire.MemberID, _ lane.ID, _ datadir.Goal, found func(datadir.ArchivedStep) error) error {
	var step datadir.ArchivedStep
	step.Start.End = a.offset
	return found(step)
}

func TestBrokersWithAShorterArchiveHideNoLongerOne(t *testing.T) {
	r := newRigWith(func(c *wire.Cluster) { c.Topics[0].Archives = identity.ListArchives([]uint32{0}) })
	for id, s := range r.servers {
		s.cfg.Archive = archiveFrom{offset: []uint64{6, 2}[id%2]}
	}
	starts := &wire.OffsetsQuery{Topic: uint32(identitytest.TopicID), Archived: true, Lanes: []*wire.LaneRange{{To: 10}}}
	for range 20 {
		got, err := r.ask(0, identity.Reader, &wire.Query{Height: height, Question: &wire.Query_Offsets{Offsets: starts}})
		if err != nil || !slices.Equal(got.Answer.Offsets, []uint64{2}) {
			t.Fatalf("the archives begin at %v: %v", got.GetAnswer(), err)
		}
	}
}
