package tallylog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Finding is what a proof shows. Exactly one of Event and Lie is set.
type Finding struct {
	Event *ProvenEvent
	Lie   *ProvenLie
	// Fingerprint is that of the cluster in which the proof holds. Anyone can found a cluster
	// with the same names, so compare it with the one that the members signed.
	Fingerprint string
	// Replaced names the members that have changed their CAs since the proof's time, if it
	// needs one of those to check a client's certificate.
	Replaced []string
}

// ProvenEvent is an event, its place, and what groups had done with it when the proof was made.
type ProvenEvent struct {
	// Topic is the name that brokers signed. If they signed none, it is that in the cluster file, or else # and its id.
	Topic string
	Record
	// DisclosedBy names the members that signed for the key of an encrypted event, with commas between. A writer has keys
	// that no reader can find. So Record has the contents only if those are all its other readers, or f+1 voters with the writer.
	DisclosedBy string
	// Claimed is the event as any other key opens it. Record.Err is then set.
	Claimed *Record
	// SpareSigners is how many more of the brokers that signed the proof may leave or change their keys before it
	// fails. Renew says that it has fewer than f, so that it is time for [Client.RenewProof].
	SpareSigners int
	Renew        bool
	// Height is that of the block that appended the event.
	Height uint64
	// ProducerKey signed the event, in the producer session Session of Record.Member.
	ProducerKey []byte
	Session     uint64
	Commits     []ProvenCommit
	Rejections  []RejectedEvent
	// Inputs is nil unless a worker emitted the event.
	Inputs *ProvenInputs
	// PossibleInputs is set instead if the worker emitted equal results for several lanes at once, and the proof
	// does not say which this is. One that is made under version 6 of the rules or later always does.
	PossibleInputs []ProvenInputs
}

// ProvenInputs are the events that a worker committed together with a result, and says that it came of: the offsets [From, To) of a lane.
type ProvenInputs struct {
	Group  string `json:"group"`
	Worker uint64 `json:"worker"`
	Topic  string `json:"topic"`
	Lane   int    `json:"lane"`
	From   uint64 `json:"from"`
	To     uint64 `json:"to"`
}

// ProvenCommit is a commit that covers a proven event.
type ProvenCommit struct {
	LedgerEntry
	// WorkerKey signed the commit, under a certificate from Member. It is empty if only
	// brokers stand behind the entry, as when that member's CA has since been replaced.
	WorkerKey []byte `json:"worker_key"`
}

// ProvenLie is something false that a broker signed.
type ProvenLie struct {
	Broker int    `json:"broker"`
	Member string `json:"member"`
	Lie    string `json:"lie"`
}

// Prove returns a small file that shows anyone with the cluster file who signed one
// event, its lane, offset and time, and who has committed or rejected it, even in a group that
// has been deleted. It holds that event's key and value, and no other's. If the client cannot open the event, the
// file shows only the rest.
func (c *Client) Prove(ctx context.Context, topicName string, laneNumber int, offset uint64) ([]byte, error) {
	file, _, err := blocking.InOneHistory(ctx, c.conn, func(ctx context.Context) ([]byte, error) {
		return c.proveEvent(ctx, topicName, laneNumber, offset)
	})
	return file, err
}

func (c *Client) proveEvent(ctx context.Context, topicName string, laneNumber int, offset uint64) ([]byte, error) {
	// The groups must be the present ones, or a commit could be left out.
	if _, err := c.conn.Describe(ctx); err != nil {
		return nil, err
	}
	o, err := c.conn.CurrentOutline(ctx, topicName)
	if err != nil {
		return nil, err
	}
	topic, now := o.Topic, o.Lanes
	if err := checkLane(topic, laneNumber); err != nil {
		return nil, err
	}
	if end := now.GetTopic().Ends[laneNumber]; offset >= end {
		return nil, fmt.Errorf("%w: offset %d %w: lane %d ends at %d", ErrRefused, offset, ErrNotFound, laneNumber, end)
	}
	asked := &wire.EventQuery{Topic: topic.Id, Lane: uint32(laneNumber), Offset: offset}
	p := &wire.EventProof{Opening: o.Basis.Era.Opening}
	query := &wire.Query{Height: now.Height, Attest: true, Question: &wire.Query_Event{Event: asked}}
	if p.Event, err = c.conn.Ask(ctx, proto.CloneOf(query)); err != nil {
		return nil, err
	}
	if err := c.disclose(ctx, p); err != nil {
		return nil, err
	}
	// In this order, a group that is deleted meanwhile is not given twice.
	if err := c.proveDeletedGroups(ctx, p); err != nil {
		return nil, err
	}
	for _, group := range c.conn.Cluster().Groups() {
		// No member may add alone to what others' proofs say, or cost.
		foreign := identity.OwnerOf(group.Name) != "" && group.Members[0] != uint32(c.conn.Core.Credential.Member)
		topics := lane.TopicsOf(group)
		if !topics.Has(wire.TopicID(topic.Id)) || foreign || !c.mayReadHistory(c.conn.Cluster(), group.Name, topics) {
			continue
		}
		described, err := c.describeGroup(ctx, group.Name)
		if errors.Is(err, ErrNotFound) {
			continue // it never began, or is no longer present
		} else if err != nil {
			return nil, err
		}
		// The search for a commit that there cannot be would go through all of an archive.
		rows, start := described.GetGroup().GetInfo().GetLanes(), identity.PartOf(group, wire.TopicID(topic.Id)).Start
		lanes := rows[slices.Index(topics, wire.TopicID(topic.Id))*len(rows)/len(topics):][:len(rows)/len(topics)]
		if o.Archived() && laneNumber < len(lanes) && (offset < lane.At(start, laneNumber) || offset >= lanes[laneNumber].Committed) {
			continue
		}
		if err := c.proveRecords(ctx, p, group.Name, described); err != nil {
			return nil, err
		}
	}
	// The index may show a result to be of another topic than it first seemed.
	for again := len(p.Records) > 0; c.conn.Cluster().Rules() >= identity.SixthRules; again = false {
		if !asked.Indexed && dispute.NeedsIndex(p) {
			asked.Indexed, again = true, true
		}
		if input := dispute.OtherInputTopic(p); input != asked.InputTopic && c.conn.Cluster().Rules() >= identity.EighthRules {
			asked.InputTopic, again = input, true
		}
		if !again {
			break
		}
		asked.Records = dispute.RecordsHash(p)
		if p.Event, err = c.conn.Ask(ctx, proto.CloneOf(query)); err != nil {
			return nil, err
		}
	}
	return dispute.EncodeEvent(p), nil
}

// mayReadHistory is for a client that may read one of the group's topics.
func (c *Client) mayReadHistory(cluster *identity.Cluster, group string, topics lane.Topics) bool {
	peer := c.conn.Core.Credential.Current().Peer
	closed := func(topic wire.TopicID) bool {
		return !cluster.MayRead(peer.Member, topic) || cluster.TopicDenial(peer, topic) != nil
	}
	return peer.HistoryDenial(group) == nil && (!topics.Several() || !slices.ContainsFunc(topics, closed))
}

func (c *Client) proveDeletedGroups(ctx context.Context, p *wire.EventProof) error {
	if cluster := c.conn.Cluster(); cluster.Version() == 1 || !cluster.Rules().KeepHistory() {
		return nil // it has no record of any
	}
	changes, current, err := c.conn.AppliedChanges(ctx)
	if err != nil {
		return err
	}
	cluster := identity.LastTermsIn(changes, current).RecalledIn(c.conn.Cluster())
	for _, name := range formerNames(changes) {
		for _, l := range livesIn(changes, name) {
			if l.topics.Has(wire.TopicID(p.Event.Query.GetEvent().Topic)) && l.deletedAt >= p.Event.Answer.Event.Height && c.mayReadHistory(cluster, name, l.topics) {
				records, requests := p.Records, p.Requests
				err := c.proveRecords(ctx, p, name, l.described(l.id))
				// A group from the first rules is not for every reader.
				if errors.Is(err, ErrDenied) && !l.topics.Several() {
					p.Records, p.Requests = records, requests
				} else if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// disclose adds the key of an encrypted event.
func (c *Client) disclose(ctx context.Context, p *wire.EventProof) error {
	e, err := dispute.EventOf(p)
	if err != nil || !private.Encrypted(e.Event) {
		return err
	}
	c.reader.Recheck()
	_, key, err := c.open(ctx, fetch.Event{Event: e.Event, Origin: e.Origin, Arrived: private.Now()}, e.Offset)
	if errors.Is(err, ErrUnreadable) {
		return nil
	}
	if err == nil && c.conn.Cluster().Rules() >= identity.SixthRules {
		p.Readers, err = c.conn.Ask(ctx, e.ReadersQuery())
	}
	if err == nil {
		err = dispute.Disclose(c.conn.Cluster(), c.conn.Core.Credential, p, e, key)
	}
	return blocking.Refused(err)
}

// second adds this client's word to a claim, if it finds the same key.
func (c *Client) second(ctx context.Context, p *wire.EventProof) error {
	cluster, own := c.conn.Cluster(), c.conn.Core.Credential.Current()
	e, err := dispute.EventOf(p)
	if err != nil || cluster.Rules() < identity.SixthRules || !own.Peer.Roles.Has(identity.Reader) {
		return err
	}
	// Brokers give these only to the topic's readers, who are its last ones if it has been forgotten.
	readers, err := c.conn.Ask(ctx, e.ReadersQuery())
	if errors.Is(err, ErrDenied) {
		return nil
	} else if err != nil {
		return err
	}
	if cluster.Topic(e.Lane.Topic) == nil { // its keys come from its name
		changes, current, err := c.conn.AppliedChanges(ctx)
		if err != nil {
			return err
		}
		cluster = identity.LastTermsIn(changes, current).RecalledIn(cluster)
	}
	if p.Readers == nil {
		if p.Readers = readers; !bytes.Equal(p.Opening, cluster.Era().Opening) {
			p.ReadersOpening = cluster.Era().Opening
		}
	}
	c.reader.Recheck()
	_, key, unopened := c.reader.OpenAsked(cluster, e.Event, e.Origin, func(wire.TopicID, uint64) (*wire.Readership, error) { return readers.Answer.Readership, nil })
	if unopened == nil {
		err = dispute.Disclose(cluster, own, p, e, key)
	}
	return blocking.Refused(err)
}

// proveRecords adds the described group's commit of the event, the request that made it, and the
// event's rejection, if there are any.
func (c *Client) proveRecords(ctx context.Context, p *wire.EventProof, group string, described *wire.Result) error {
	event := p.Event.Query.GetEvent()
	present := &wire.RecordsQuery{Group: group, Topic: event.Topic, From: &wire.RecordsPlace{Height: p.Event.Answer.Event.Height}}
	if _, err := c.keepToPresentGroup(ctx, described, present); err != nil {
		return err
	}
	covering := &wire.RecordsQuery{Group: group, Topic: event.Topic, Kind: wire.GroupRecord_COMMIT, Lane: &event.Lane, Offset: &event.Offset}
	commits, err := c.firstRecords(ctx, covering, present.From.Height, min(described.Height, p.Event.Query.Height))
	if commits == nil {
		return err
	}
	p.Records = append(p.Records, commits)
	commit := commits.Answer.Records[0]
	rejections, err := c.conn.Ask(ctx, dispute.RejectionsQuery(event, commit))
	if err != nil {
		return err
	}
	p.Records = append(p.Records, rejections) // even if it is empty, to show that
	if commit.Worker == 0 {
		return nil // a vote made it, with no request
	}
	named := &wire.RecordsQuery{Group: group, Topic: event.Topic, Kind: wire.GroupRecord_REQUEST, Request: commit.Request}
	requests, err := c.firstRecords(ctx, named, commit.Height, commit.Height)
	for _, r := range requests.GetAnswer().GetRecords() {
		if _, replaced := dispute.OpenRequest(c.conn.Cluster(), r.Signed); replaced == nil {
			p.Requests = append(p.Requests, r.Signed)
		}
	}
	return err
}

// firstRecords returns the first attested page that has any, between two heights, or nil.
func (c *Client) firstRecords(ctx context.Context, q *wire.RecordsQuery, from, to uint64) (found *wire.Attested, err error) {
	q.From = &wire.RecordsPlace{Height: from}
	err = c.scanPages(ctx, &wire.Query{Height: to, Attest: true, Question: &wire.Query_Records{Records: q}}, func(page *wire.Attested) bool {
		if len(page.Answer.Records) > 0 {
			found = page
		}
		return found == nil
	})
	if errors.Is(err, ErrLost) { // a proof shows the commits that are kept
		return nil, nil
	}
	return found, err
}

// ProveLie returns a file that shows anyone with the cluster file that a broker lied.
// It fails with ErrNotFound unless Status names the broker as a liar.
func (c *Client) ProveLie(ctx context.Context, broker int) ([]byte, error) {
	statuses, err := c.conn.Statuses(ctx)
	if err != nil {
		return nil, err
	}
	seat, _ := c.conn.Cluster().SeatOf(wire.MemberID(broker)) // no evidence holds against one that has none
	e := c.conn.EvidenceAgainst(ctx, int(seat), blocking.Accusers(int(seat), statuses))
	if e == nil {
		return nil, fmt.Errorf("%w: evidence against broker %d %w", ErrRefused, broker, ErrNotFound)
	}
	return dispute.EncodeEvidence(e), nil
}

// newProvenEvent takes the era in which the proof was made.
func newProvenEvent(cluster *identity.Cluster, era *identity.Era, e *dispute.Event) *ProvenEvent {
	p := &ProvenEvent{
		Topic:  e.TopicName(cluster, e.Lane.Topic),
		Record: newRecord(cluster, e.Lane.Number, e.Offset, e.Event, e.Origin),
		Height: e.Facts.Height, ProducerKey: e.Facts.Key, Session: e.Facts.Session, DisclosedBy: strings.Join(e.Disclosers, ", "),
		SpareSigners: e.Spare, Renew: e.Spare < cluster.Faulty(),
	}
	for _, in := range e.Inputs() {
		topic := e.TopicName(cluster, wire.TopicID(in.Topic))
		p.PossibleInputs = append(p.PossibleInputs, ProvenInputs{in.Group, in.Worker, topic, int(in.Lane), in.From, in.To})
	}
	if len(p.PossibleInputs) == 1 {
		p.Inputs, p.PossibleInputs = &p.PossibleInputs[0], nil
	}
	switch {
	case e.Plain != nil:
		p.fill(new(packed.Known).Load(e.Facts.Dictionary).Unpack(e.Plain))
	case e.Claimed != nil:
		p.Claimed = new(p.Record)
		p.Claimed.fill(e.Claimed, nil)
		p.Err = fmt.Errorf("%w: its contents are only claimed, as too few readers, other than its writer, signed for its key: have another renew the proof", ErrUnreadable)
	default:
		p.Err = fmt.Errorf("%w: the proof does not have its key", ErrUnreadable)
	}
	for _, r := range e.Records {
		switch r.Kind {
		case wire.GroupRecord_COMMIT:
			commit := ProvenCommit{LedgerEntry: newLedgerEntry(cluster, entryAt(era, r, r.From))}
			if key, signed := e.WorkerKeys[r]; signed {
				commit.WorkerKey = key[:]
			}
			p.Commits = append(p.Commits, commit)
		case wire.GroupRecord_REJECTION:
			p.Rejections = append(p.Rejections, newRejectedEvent(cluster, entryAt(era, r, e.Offset)))
		}
	}
	return p
}

// RenewProof has the present voters sign a file from Prove again, so that it outlasts more changes of
// keys and voters. The proof must still hold, but retention may have removed its event. If
// its contents are only claimed, and the client can open the event, the client signs for them too.
func (c *Client) RenewProof(ctx context.Context, proof []byte) ([]byte, error) {
	if _, err := c.conn.Describe(ctx); err != nil {
		return nil, err
	}
	finding, err := c.Verify(proof)
	if err != nil {
		return nil, invalid(fmt.Errorf("the proof does not hold: %w", err))
	}
	p, _, _ := dispute.Decode(proof)
	if p == nil {
		return nil, invalid(errors.New("only the proof of an event can be renewed"))
	}
	if finding.Event.Claimed != nil {
		if err := c.second(ctx, p); err != nil {
			return nil, err
		}
	}
	for _, page := range dispute.Pages(p) {
		if err := evidence.Renew(c.conn.Cluster(), dispute.OpeningOf(p, page), page, func(q *wire.Query) (*wire.Attested, error) { return c.conn.Ask(ctx, q) }); err != nil {
			return nil, err
		}
	}
	return dispute.EncodeEvent(p), nil
}
