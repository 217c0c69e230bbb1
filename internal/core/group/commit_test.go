package group

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ownedLane has a worker that owns lane 0 in epoch 2, committed to 10 of 100, and
// another that owns lane 1.
func ownedLane(t *testing.T) (f *fixture, owner, other *client) {
	f = newFixture(t, 2)
	other = f.join(5)
	f.block()
	owner = f.join(6)
	f.block()
	f.ends[0], f.ends[1] = 100, 100
	f.commit(other, f.vouched(other, &wire.LaneCommit{Epoch: 1, Offset: 10, Release: true}))
	f.block()
	if l := f.lanes()[0]; l.Owner != owner.id || l.Epoch != 2 || l.Committed != 10 {
		t.Fatalf("lane 0 is %v", l)
	}
	return f, owner, other
}

// wantUnchanged checks that a hostile commit gained nothing.
func wantUnchanged(t *testing.T, f *fixture, owner *client) {
	t.Helper()
	if records, l := f.block(), f.lanes()[0]; len(records) > 0 || l.Owner != owner.id || l.Epoch != 2 || l.Committed != 10 {
		t.Errorf("lane 0 is now %v, with records %v", l, records)
	}
}

func TestHostileLaneCommitsChangeNothing(t *testing.T) {
	for _, test := range []struct {
		name    string
		byOther bool
		commit  *wire.LaneCommit
		want    wire.LaneVerdict_Code
	}{
		{"another's lane", true, &wire.LaneCommit{Epoch: 2, Offset: 50}, wire.LaneVerdict_NOT_OWNER},
		{"its former lane", true, &wire.LaneCommit{Epoch: 1, Offset: 50}, wire.LaneVerdict_WRONG_EPOCH},
		{"old epoch", false, &wire.LaneCommit{Epoch: 1, Offset: 50}, wire.LaneVerdict_WRONG_EPOCH},
		{"future epoch", false, &wire.LaneCommit{Epoch: 3, Offset: 50}, wire.LaneVerdict_WRONG_EPOCH},
		{"backward", false, &wire.LaneCommit{Epoch: 2, Offset: 9}, wire.LaneVerdict_BACKWARD},
		{"past the end", false, &wire.LaneCommit{Epoch: 2, Offset: 101}, wire.LaneVerdict_PAST_END},
		{"no such lane", false, &wire.LaneCommit{Lane: 1 << 31, Epoch: 2}, wire.LaneVerdict_INVALID},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, owner, other := ownedLane(t)
			c := owner
			if test.byOther {
				c = other
			}
			test.commit.Release = true
			if result, refusal := f.commit(c, f.vouched(c, test.commit)); refusal != nil || result.Lanes[0].Code != test.want {
				t.Errorf("got %v, %v; want %v", result, refusal, test.want)
			}
			wantUnchanged(t, f, owner)
		})
	}
}

func TestNobodyCommitsInAnothersName(t *testing.T) {
	f, owner, other := ownedLane(t)
	colleague := f.keys.Credential(owner.peer.Member, identity.Worker).Peer
	keyThief, demoted := other.peer, owner.peer
	keyThief.Key, demoted.Roles = owner.peer.Key, identity.Reader
	for _, peer := range []identity.Peer{other.peer, colleague, keyThief, demoted} {
		commit := f.vouched(owner, &wire.LaneCommit{Epoch: 2, Offset: 50, Release: true})
		commit.Leaving = true
		if _, refusal := f.commit(&client{owner.id, peer}, commit); refusal.GetCode() != wire.Refusal_DENIED {
			t.Errorf("%+v got %v", peer, refusal)
		}
		wantUnchanged(t, f, owner)
	}
}

func TestEveryCommittedOffsetNeedsWitnesses(t *testing.T) {
	f, owner, other := ownedLane(t)
	span := func(from, to uint64, brokers ...wire.MemberID) []*wire.Signed {
		return f.sign(f.voucher(owner, &wire.VouchedRange{Epoch: 2, From: from, To: to}), brokers...)
	}
	edited := func(edit func(*wire.Voucher)) []*wire.Signed {
		v := f.voucher(owner, &wire.VouchedRange{Epoch: 2, To: 100})
		edit(v)
		return f.sign(v, 0)
	}
	forged := span(0, 100, 5)
	forged[0].Broker = 0
	otherDomain := f.keys.Notary(0).Sign(identity.DomainRoot, f.voucher(owner, &wire.VouchedRange{Epoch: 2, To: 100}))
	liars := span(0, 100, 5, 6)
	commit := func(vouchers []*wire.Signed) wire.LaneVerdict_Code {
		result, _ := f.commit(owner, &wire.Commit{Worker: owner.id, Lanes: []*wire.LaneCommit{{Epoch: 2, Offset: 50}}, Vouchers: vouchers})
		return result.Lanes[0].Code
	}

	for name, third := range map[string][]*wire.Signed{
		"nobody else":          nil,
		"a liar again":         span(0, 100, 5),
		"only the first event": span(10, 11, 0),
		"all but the first":    span(11, 100, 0, 1, 2),
		"all but the last":     span(0, 49, 0, 1, 2),
		"a gap of one":         slices.Concat(span(0, 30, 0), span(31, 100, 1)),
		"an inverted range":    span(100, 0, 0),
		"a forgery":            forged,
		"an unknown broker":    {{Broker: 99}},
		"another domain":       {otherDomain},
		"another worker":       edited(func(v *wire.Voucher) { v.Worker = other.id }),
		"another key":          edited(func(v *wire.Voucher) { v.WorkerKey = other.peer.Key[:] }),
		"another group":        edited(func(v *wire.Voucher) { v.Group = "audit" }),
		"another topic":        edited(func(v *wire.Voucher) { v.Topic++ }),
		"no topic":             edited(func(v *wire.Voucher) { v.Topic = 0 }),
		"another lane":         edited(func(v *wire.Voucher) { v.Ranges[0].Lane = 1 }),
		"an unknown field":     edited(func(v *wire.Voucher) { v.Ranges[0].ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1}) }),
		"an earlier epoch":     edited(func(v *wire.Voucher) { v.Ranges[0].Epoch = 1 }),
	} {
		if got := commit(slices.Concat(liars, third)); got != wire.LaneVerdict_UNVOUCHED {
			t.Errorf("two liars and %s: %v", name, got)
		}
		wantUnchanged(t, f, owner)
	}

	if got := commit(slices.Concat(forged, span(0, 100, 0, 1, 2))); got != wire.LaneVerdict_UNVOUCHED {
		t.Errorf("good vouchers after a bad one: %v", got)
	}
	// Sources may change midway, and a bad voucher spoils none before it.
	if got := commit(slices.Concat(span(5, 30, 0, 1), span(0, 20, 2), span(20, 60, 3), span(30, 50, 1, 4), forged)); got != wire.LaneVerdict_ACCEPTED {
		t.Errorf("pieces that cover the commit: %v", got)
	}
}

func TestMalformedCommitsAreRefusedWhole(t *testing.T) {
	good := &wire.LaneCommit{Epoch: 2, Offset: 50}
	rejecting := func(r ...*wire.Rejection) []*wire.LaneCommit {
		return []*wire.LaneCommit{good, {Lane: 1, Offset: 1000, Rejections: r}}
	}
	var tooMany []*wire.Rejection
	for offset := range uint64(MaxRejections + 1) {
		tooMany = append(tooMany, &wire.Rejection{Offset: offset})
	}
	long := strings.Repeat("x", MaxReasonBytes+1)
	f, owner, _ := ownedLane(t)
	for name, lanes := range map[string][]*wire.LaneCommit{
		"a lane twice":            {good, good},
		"too many lanes":          slices.Repeat([]*wire.LaneCommit{good}, MaxCommitLanes+1),
		"long trouble":            {good, {Lane: 1, Trouble: long}},
		"a long reason":           rejecting(&wire.Rejection{Reason: long}),
		"a rejection twice":       rejecting(&wire.Rejection{Offset: 5}, &wire.Rejection{Offset: 5}),
		"a rejection past commit": rejecting(&wire.Rejection{Offset: 1000}),
		"too many rejections":     rejecting(tooMany...),
	} {
		if _, refusal := f.commit(owner, f.vouched(owner, lanes...)); refusal == nil {
			t.Errorf("%s was not refused", name)
		}
		wantUnchanged(t, f, owner)
	}
}

func TestARepeatedCommitCreditsAndRejectsEachOffsetOnce(t *testing.T) {
	f, owner, _ := ownedLane(t)
	first, second := &wire.Rejection{Offset: 12, Reason: "no such account"}, &wire.Rejection{Offset: 25, Reason: "bad amount"}
	for _, c := range []*wire.LaneCommit{
		{Epoch: 2, Offset: 20, Rejections: []*wire.Rejection{first}},
		{Epoch: 2, Offset: 20, Rejections: []*wire.Rejection{first}},
		{Epoch: 2, Offset: 30, Rejections: []*wire.Rejection{first, second}},
	} {
		f.commit(owner, f.vouched(owner, c))
	}
	type entry struct {
		kind     wire.GroupRecord_Kind
		from, to uint64
		reason   string
	}
	var got []entry
	for _, r := range f.block() {
		got = append(got, entry{r.Kind, r.From, r.To, r.Reason})
		if r.Worker != owner.id || r.Member != 6 || (r.Epoch != 2 || len(r.Signature) == 0) && (r.Kind != wire.GroupRecord_REQUEST || len(r.Signed) == 0) {
			t.Errorf("record %v does not name its author", r)
		}
	}
	want := []entry{
		{wire.GroupRecord_COMMIT, 10, 20, ""}, {wire.GroupRecord_REJECTION, 12, 13, first.Reason}, {kind: wire.GroupRecord_REQUEST},
		{wire.GroupRecord_COMMIT, 20, 30, ""}, {wire.GroupRecord_REJECTION, 25, 26, second.Reason}, {kind: wire.GroupRecord_REQUEST},
	}
	if !slices.Equal(got, want) {
		t.Errorf("records are %v, want %v", got, want)
	}
}
