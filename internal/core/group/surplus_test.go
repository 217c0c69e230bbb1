package group

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// soleOwner has one worker with all of 512 long lanes.
func soleOwner(t *testing.T) (*fixture, *client) {
	f := newFixture(t, 512)
	for i := range f.ends {
		f.ends[i] = math.MaxUint32
	}
	c := f.join(0)
	f.block()
	f.records = nil
	return f, c
}

func TestWhatACommitAddsToHistoryIsBoundedByItsEvents(t *testing.T) {
	text := strings.Repeat("x", MaxReasonBytes)
	others := func(entry func(lane uint32) *wire.LaneCommit) func(*fixture, *wire.Commit) {
		return func(_ *fixture, c *wire.Commit) {
			for lane := range uint32(511) {
				c.Lanes = append(c.Lanes, entry(lane+1))
			}
		}
	}
	for name, pad := range map[string]func(*fixture, *wire.Commit){
		"a false voucher": func(_ *fixture, c *wire.Commit) {
			c.Vouchers = append(c.Vouchers, &wire.Signed{Body: make([]byte, 100<<10)})
		},
		"its own broker's voucher": func(f *fixture, c *wire.Commit) {
			c.Vouchers = append(c.Vouchers, f.sign(&wire.Voucher{WorkerKey: make([]byte, 100<<10)}, 0)...)
		},
		"lanes that are refused": others(func(lane uint32) *wire.LaneCommit { return &wire.LaneCommit{Lane: lane, Trouble: text} }),
		"lanes that stand still": others(func(lane uint32) *wire.LaneCommit { return &wire.LaneCommit{Lane: lane, Epoch: 1, Trouble: text} }),
		"old rejections": func(_ *fixture, c *wire.Commit) {
			for offset := range uint64(MaxRejections) {
				c.Lanes[0].Rejections = append(c.Lanes[0].Rejections, &wire.Rejection{Offset: offset, Reason: text})
			}
		},
		"releases that nobody asked for": func(f *fixture, c *wire.Commit) {
			others(func(lane uint32) *wire.LaneCommit {
				return &wire.LaneCommit{Lane: lane, Epoch: f.lanes()[lane].Epoch, Release: true}
			})(f, c)
		},
	} {
		f, c := soleOwner(t)
		const commits = 200
		for i := range uint64(commits) {
			commit := f.vouched(c, &wire.LaneCommit{Epoch: 1, Offset: MaxRejections + 1 + i})
			pad(f, commit)
			f.commit(c, commit)
			f.block()
		}
		kept := 0
		for _, r := range f.records {
			kept += proto.Size(r)
		}
		if kept > 2<<20 {
			t.Errorf("%d commits of an event each, with %s, left %d bytes", commits, name, kept)
		}
		if result, refusal := f.commit(c, f.vouched(c, &wire.LaneCommit{Epoch: 1, Offset: 1000})); refusal != nil || !credits(result.Lanes[0]) {
			t.Errorf("after %s, a plain commit got %v, %v", name, result, refusal)
		}
	}
}

func TestTheFullestHonestCommitHasNoSurplus(t *testing.T) {
	f, c := soleOwner(t)
	text := strings.Repeat("x", MaxReasonBytes)
	var lanes []*wire.LaneCommit
	for lane := range uint32(MaxCommitLanes) {
		lanes = append(lanes, &wire.LaneCommit{Lane: lane, Epoch: 1, Offset: math.MaxUint32, Trouble: text})
		if lane < MaxRejections {
			lanes[lane].Rejections = []*wire.Rejection{{Offset: math.MaxUint32 - 1, Reason: text}}
		}
	}
	if _, refusal := f.commit(c, f.vouched(c, lanes...)); refusal != nil || f.groups.state.SurplusPaidAt[0] != 0 {
		t.Errorf("it got %v, and its member owes until %d", refusal, f.groups.state.SurplusPaidAt[0])
	}
}

func TestTheLongestCertificateIsNoSurplus(t *testing.T) {
	f, c := soleOwner(t)
	const epoch, offset = 1 << 30, 1 << 36
	voucher := f.voucher(c, &wire.VouchedRange{Lane: 511, Epoch: epoch, From: offset, To: offset + 1})
	voucher.Group = strings.Repeat("x", 64)
	commit := &wire.Commit{Worker: c.id, Lanes: []*wire.LaneCommit{{Lane: 511, Epoch: epoch, Offset: offset + 1}}, Vouchers: f.sign(voucher, 1, 2, 3)}
	body := &wire.Request{Nonce: make([]byte, identity.NonceSize), Expires: math.MaxInt64, Op: &wire.Request_Group{
		Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}},
	}}
	signed := &wire.SignedRequest{Body: wire.Encode(body), Certificate: make([]byte, identity.MaxCertificate), Signature: make([]byte, 64)}
	s := f.groups.sessions[wire.WorkerID(c.id)]
	if moves, padding := s.group.surplus(f.env, s, &identity.Request{Body: body, Signed: signed}, []*wire.LaneVerdict{{Code: wire.LaneVerdict_ACCEPTED, To: 1}}); moves+padding > 0 {
		t.Errorf("%d bytes are charged", moves+padding)
	}
}

func TestHandingOverQuietLanesIsNoSurplus(t *testing.T) {
	f, c := soleOwner(t)
	commit := f.vouched(c, &wire.LaneCommit{Epoch: 1, Offset: 1, Release: true})
	for lane := range uint32(511) {
		commit.Lanes = append(commit.Lanes, &wire.LaneCommit{Lane: lane + 1, Epoch: 1, Release: true})
	}
	commit.Leaving = true
	if _, refusal := f.commit(c, commit); refusal != nil || f.groups.state.SurplusPaidAt[0] != 0 {
		t.Errorf("it got %v, and its member owes until %d", refusal, f.groups.state.SurplusPaidAt[0])
	}
}

func TestVouchersThatFitTheirRoomAreNoSurplus(t *testing.T) {
	for _, count := range []uint32{1, 16, MaxCommitLanes} {
		f, c := soleOwner(t)
		commit, voucher := &wire.Commit{Worker: c.id}, f.voucher(c)
		for lane := range count {
			commit.Lanes = append(commit.Lanes, &wire.LaneCommit{Lane: lane, Epoch: 1, Offset: math.MaxUint32})
			voucher.Ranges = append(voucher.Ranges, &wire.VouchedRange{Lane: lane, Epoch: 1, To: math.MaxUint32})
		}
		room := VoucherRoom(f.env.Cluster, &identity.Credential{}, int(count))
		for broker := range min(room/SignedSize(voucher), f.env.Cluster.MaxVouchers()) {
			commit.Vouchers = append(commit.Vouchers, f.sign(voucher, wire.MemberID(broker))...)
		}
		if _, refusal := f.commit(c, commit); refusal != nil || len(commit.Vouchers) < 4 || f.groups.state.SurplusPaidAt[0] != 0 {
			t.Errorf("%d lanes with %d vouchers got %v, and their member owes until %d", count, len(commit.Vouchers), refusal, f.groups.state.SurplusPaidAt[0])
		}
	}
}
