package costly_test

import (
	"iter"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// fromClients is all that a broker, store or relay decodes from a caller that is not a broker.
var fromClients = []proto.Message{
	&wire.FrontCall{}, &wire.QueryCall{}, &wire.FeedUp{}, &wire.Heartbeat{}, &wire.ToIntake{}, &wire.Pull{}, &wire.RepairAsk{}, &wire.RecoveryAsk{}, &wire.StoreCall{},
}

// encoded lists the fields of bytes that hold a message.
var encoded = map[protoreflect.FullName]proto.Message{
	"tallylog.SignedRequest.body": &wire.Request{},
	"tallylog.Request.claim":      &wire.ArchiveClaim{},
	"tallylog.Request.writer":     &wire.WriterRequest{},
	"tallylog.GroupRequest.pause": &wire.Pause{},
	"tallylog.Commit.pace":        &wire.Pace{},
	"tallylog.Commit.emission":    &wire.Emission{},
	"tallylog.Silence.debts":      &wire.Debts{},
	"tallylog.Revoke.publication": &wire.Publication{},
	"tallylog.Revoke.own_group":   &wire.OwnGroupChange{},
}

// bounds states what keeps each of their fields small, beyond its frame's limit and its member's rate. Before you add one, see that
// it is refused or dropped before anything keeps it or does work for each of its parts.
var bounds = map[string][]string{
	"has one length, or is refused or matches nothing": {
		"Approve.proposal", "Withdraw.proposal", "DescribeCluster.proposal", "ArchiveClaim.seal", "Attestation.answer", "Attestation.query",
		"CloseProducer.told", "RenewProducer.told", "Dictionary.hash", "FeedReceipt.hash", "FeedReceipt.seal", "HeadClaim.chain", "OpenStream.key",
		"Publication.signature", "Pull.hash", "RecordsQuery.request", "Signed.signature", "SignedRequest.signature",
	},
	"is only looked up, and not kept": {
		"DescribeGroup.group", "Emission.group", "Join.group", "Pause.group", "ListingQuery.topic", "Query.outline", "RecordsQuery.group",
		"RelayQuery.address", "Request.retire_relay",
	},
	"is only hashed, or not read":                                          {"EventQuery.records", "Dictionary.bytes"},
	"is kept only in a proposal or a commit, which pays for it as padding": {"Request.nonce"},
	"control.MaxRequestBytes, and 16,384 fields":                           {"SignedRequest.body", "SignedRequest.certificate", "Request.claim"},
	"control.maxListBytes":                                                 {"RenewProducer.awaited_topics", "Request.writer", "GroupRequest.pause", "Pause.lanes"},
	"batch.MaxAskedEntries":                                                {"WriterRequest.lanes"},
	"the limit on a name or an address":                                    {"Join.name", "OpenProducer.name", "OpenStream.address", "FeedHello.group"},
	"lane.MaxGroupTopics":                                                  {"Join.more_topics", "FeedHello.more_topics", "Emission.more_topics"},
	"the limits of a commit in package group": {
		"Commit.lanes", "Commit.vouchers", "Commit.pace", "Pace.lanes", "LaneCommit.rejections", "LaneCommit.trouble", "Rejection.more", "Rejection.reason",
	},
	"batch.MaxCommitBytes, of which each KiB counts as a signature check": {"Commit.emission", "Emission.from", "Emission.results", "Emission.runs"},
	"is refused unread, unless it is from a broker": {
		"Silence.workers", "Silence.unheard", "Silence.debts", "Debts.workers", "Debt.lanes", "Debt.offsets", "Debt.recent",
	},
	"identity.MaxRevoked": {"Revoke.serials"},
	"identity.MaxTopicKeys, and the limits on publishing": {"Revoke.publication", "Publication.topic_keys"},
	"the checks of a configuration, at the rate of a member's changes": {
		"Propose.dictionaries", "Propose.note", "Propose.without", "Revoke.own_group",
		"Cluster.groups", "Cluster.members", "Cluster.name", "Cluster.own_groups", "Cluster.roster", "Cluster.topics",
		"Group.bounds", "Group.members", "Group.more_topics", "Group.name", "Group.paused", "Group.start",
		"Member.address", "Member.allowance", "Member.broker_key", "Member.ca", "Member.former_ca", "Member.name", "Member.reading_key",
		"Member.revoked", "Member.stores", "Member.topic_keys",
		"Topic.archives", "Topic.dictionary", "Topic.lost", "Topic.name", "Topic.only_from", "Topic.readers", "Topic.writers",
	},
	"evidence.MaxSize, with one check at a time for each member": {
		"Evidence.opening", "FalseHead.witnesses", "FalseRoot.witnesses", "HeadClaim.heights", "HeadClaim.links", "Path.siblings",
	},
	"that of the commit, evidence or renewal that holds it":                {"Signed.body"},
	"a count of fields, and a query's charge for its bytes and signatures": {"OffsetsQuery.lanes", "Renewal.attestations", "Renewal.opening"},
	"delivery.UpFields, and a charge for each":                             {"FeedUp.subscriptions", "FeedReceipts.lanes"},
	"a small frame, and one ask at a time":                                 {"RepairAsk.bundles", "RepairAsk.ref"},
	"1,024 calls of 64 KiB, from the server's own member's archivers alone": {
		"ChapterName.hash", "LaneList.lanes", "SpoolCall.asks",
		"PartList.at", "PartList.digests", "PartList.filings", "PartList.length", "PartList.ref", "PartList.refs", "PartList.shared",
	},
	"one call on each of an admin's two connections, at a rate": {
		"RecoveryAsk.links", "EraCertificate.accepts", "EraCertificate.opening", "MembersChange.approvals", "MembersChange.confirmations",
		"MembersChange.header", "SignedRecovery.signatures", "SignedRecovery.statement",
		"RecoverySignature.certificate", "RecoverySignature.reading_key", "RecoverySignature.revoked", "RecoverySignature.signature",
	},
}

func fieldsOf(m protoreflect.MessageDescriptor) iter.Seq[protoreflect.FieldDescriptor] {
	return func(yield func(protoreflect.FieldDescriptor) bool) {
		for i := range m.Fields().Len() {
			if !yield(m.Fields().Get(i)) {
				return
			}
		}
	}
}

// addGrowing adds the fields of a message that can grow, at every depth.
func addGrowing(names map[protoreflect.FullName]bool, seen map[protoreflect.FullName]bool, m protoreflect.MessageDescriptor) {
	if seen[m.FullName()] {
		return
	}
	seen[m.FullName()] = true
	for field := range fieldsOf(m) {
		if field.IsList() || field.IsMap() || field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind {
			names[field.FullName()] = true
		}
		if held := encoded[field.FullName()]; held != nil {
			addGrowing(names, seen, held.ProtoReflect().Descriptor())
		} else if field.Message() != nil {
			addGrowing(names, seen, field.Message())
		}
	}
}

func TestEveryFieldThatAClientCanGrowHasAStatedBound(t *testing.T) {
	growing, seen := map[protoreflect.FullName]bool{}, map[protoreflect.FullName]bool{}
	for _, m := range fromClients {
		addGrowing(growing, seen, m.ProtoReflect().Descriptor())
	}
	for _, names := range bounds {
		for _, name := range names {
			full := protoreflect.FullName("tallylog." + name)
			if !growing[full] {
				t.Errorf("%s has two bounds, or no client sends it", name)
			}
			delete(growing, full)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(growing)) {
		t.Errorf("a client can make %s as long as a frame: give it a bound, and state that here", name)
	}
}
