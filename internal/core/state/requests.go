package state

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// executeRequests answers every request of a block, in order.
func (m *Machine) executeRequests(env group.Env, d *control.Decided) []Answer {
	answers := make([]Answer, len(d.Block.Requests))
	for i, r := range d.Block.Requests {
		result := d.Results[i]
		if result == nil {
			result = m.executeRequest(env, r)
			if result.Refusal != nil {
				result.Value = nil
			}
			result.Request = r.ID[:]
		}
		result.Height, result.Floor = d.Height, m.retention.floorOf(describedTopic(env.Cluster, r.Body))
		reason := result.Refusal.GetReason()
		result.Refusal = recorded(env.Cluster.Rules(), result.Refusal)
		answers[i] = Answer{Request: r.ID, Member: r.Peer.Member, Leaf: wire.Encode(result), Reason: reason}
	}
	return answers
}

// describedTopic returns the topic that a request describes, or whose group it does, or else 0.
func describedTopic(c *identity.Cluster, r *wire.Request) wire.TopicID {
	if describe := r.GetGroup().GetDescribe(); describe != nil {
		return wire.TopicID(c.Group(describe.GetGroup()).GetTopic())
	}
	return wire.TopicID(r.GetDescribeTopic().GetTopic())
}

// executeRequest runs a request whose certificate and role control has accepted.
func (m *Machine) executeRequest(env group.Env, r *identity.Request) *wire.Result {
	switch op := r.Body.GetOp().(type) {
	case *wire.Request_Group:
		result, refusal := m.groups.Execute(env, r)
		return &wire.Result{Value: &wire.Result_Group{Group: result}, Refusal: refusal}
	case *wire.Request_OpenProducer:
		// Its batches would only wait, but on every broker's disk, and readable by whoever a lost vote had shut out.
		if closure := identity.Closure(env.Cluster); closure != nil {
			return &wire.Result{Refusal: closure}
		}
		opened, refusal := m.producers.open(env, r.Peer, op.OpenProducer)
		return &wire.Result{Value: &wire.Result_Producer{Producer: opened}, Refusal: refusal}
	case *wire.Request_RenewProducer:
		if refusal := m.producers.renew(env, r.Peer, op.RenewProducer); refusal != nil {
			return &wire.Result{Refusal: refusal}
		}
		return &wire.Result{Refusal: m.awaited(env.Cluster, r.Peer.Member, op.RenewProducer.GetAwaitedTopics())}
	case *wire.Request_CloseProducer:
		return &wire.Result{Refusal: m.producers.close(env, r.Peer, op.CloseProducer)}
	case *wire.Request_ListProducers:
		list, refusal := m.producers.list(env, r.Peer, op.ListProducers)
		return &wire.Result{Value: &wire.Result_Producers{Producers: list}, Refusal: refusal}
	case *wire.Request_Writer:
		info, refusal := m.writers.describe(env, r.Peer, op.Writer)
		return &wire.Result{Value: &wire.Result_Writer{Writer: info}, Refusal: refusal}
	case *wire.Request_Claim:
		return &wire.Result{Refusal: m.retention.claim(env, m.groups, r.Peer, op.Claim)}
	case *wire.Request_DescribeTopic:
		info, refusal := m.describeTopic(env, r.Peer, op.DescribeTopic)
		return &wire.Result{Value: &wire.Result_Topic{Topic: info}, Refusal: refusal}
	}
	return &wire.Result{Refusal: wire.Refuse(wire.Refusal_INVALID, "the cluster does not know this operation")}
}

func (m *Machine) describeTopic(env group.Env, peer identity.Peer, op *wire.DescribeTopic) (*wire.TopicInfo, *wire.Refusal) {
	c, member, id := env.Cluster, peer.Member, wire.TopicID(op.GetTopic())
	// A listed archive must be able to finish a deleted topic, and to store one that it cannot read.
	archives := c.Archives(peer, id)
	if absence := identity.TopicAbsence(c.Config, id); absence != nil && !archives {
		return nil, absence
	}
	if !archives && !c.MayRead(member, id) && !c.MayWrite(member, id) {
		return nil, wire.Refuse(wire.Refusal_DENIED, "member %s may neither read nor write topic %s", c.Member(member).GetName(), c.Topic(id).GetName())
	}
	if denial := c.TopicDenial(peer, id); denial != nil {
		return nil, denial
	}
	topic := m.lanes.of(id)
	info := &wire.TopicInfo{
		Starts: topic.starts, Ends: topic.ends(), Splits: topic.splits, Retention: m.retention.describe(env, m.groups, id),
		RemovedSince: m.retention.removedSince(env, m.control.Steps(), id, op.GetSince()),
	}
	if op.GetSince() != 0 {
		info.Leads = m.leads.describe(c, id)
	}
	return info, nil
}

// listPage bounds the producers in one answer.
const listPage = 1000

// list returns a page of one member's open sessions, and of its names that have none.
// One that is away is listed if it has a name, by which a Kafka gateway must be able to fence it.
// Only those who could open them see their cursors.
func (p *producers) list(env group.Env, asker identity.Peer, op *wire.ListProducers) (*wire.ProducerList, *wire.Refusal) {
	member, after := wire.MemberID(op.GetMember()), wire.SessionID(op.GetAfter())
	if env.Cluster.Member(member) == nil {
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "there is no member %d", member)
	}
	var found []*wire.ProducerInfo
	for id, s := range p.sessions {
		if id > after && s.holder.Member == member && s.ended == nil && (!s.away || s.name != "") {
			found = append(found, &wire.ProducerInfo{
				Session: uint64(id), Name: s.name, Cursor: s.cursor,
				Open: true, Away: s.away, Holder: s.holder.Name, Batches: s.next, Idle: env.Elapsed - s.active,
			})
		}
	}
	for key, n := range p.names {
		if n.session > after && key.member == member && p.openSession(n.session) == nil {
			found = append(found, &wire.ProducerInfo{Session: uint64(n.session), Name: key.name, Cursor: n.cursor})
		}
	}
	slices.SortFunc(found, func(a, b *wire.ProducerInfo) int { return cmp.Compare(a.Session, b.Session) })
	list := &wire.ProducerList{Producers: found[:min(len(found), listPage)], More: len(found) > listPage}
	for _, info := range list.Producers {
		if asker.Member != member || !asker.Limits.Allow(identity.KindProducer, info.Name) {
			info.Cursor = nil
		}
	}
	return list, nil
}
