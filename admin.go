package tallylog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Admin acts for one member, and needs a certificate with the admin role. What belongs
// to all changes only by a proposal that a quorum of members have approved.
type Admin struct{ client *Client }

// Admin returns the client's administrative calls.
func (c *Client) Admin() Admin { return Admin{c} }

// Difference is one setting that a proposal changes.
// Old is empty if its subject is new, and New if its subject is gone.
type Difference = struct {
	Subject string `json:"subject"` // as in "topic payments"
	Setting string `json:"setting"`
	Old     string `json:"old"`
	New     string `json:"new"`
}

// Proposal is the next version of the configuration, as one member wants it. When another
// is applied that changes the same subject, it is void, so an approval never counts for other Changes.
type Proposal struct {
	// ID is a hash that covers the whole proposed configuration.
	ID       string `json:"id"`
	Proposer string `json:"proposer"`
	// Note is the proposer's own account. Judge by Changes, which this client worked out.
	Note      string       `json:"note"`
	Version   uint64       `json:"version"`
	Changes   []Difference `json:"changes"`
	Approvers []string     `json:"approvers"`
	Needed    int          `json:"needed"`
	Applied   bool         `json:"applied"`
	// Without names the members whose brokers an upgrade does not wait for.
	Without []string `json:"without,omitempty"`

	next *wire.Cluster // nil if its contents were not read
	harm error         // that Changes do not show
}

// Propose puts changes to the members, and approves them for its own. Approvers in the
// profile then approve too, so on a development cluster it is applied at once.
func (a Admin) Propose(ctx context.Context, note string, changes ...Change) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, client.Unasked(err)
	}
	current := a.client.conn.Cluster()
	next, err := changed(current, append(slices.Clip(changes), a.fitBounds(ctx, current)))
	if err != nil {
		return nil, invalid(err)
	}
	if err := a.checkStarts(ctx, current, next); err != nil {
		return nil, err
	}
	op := &wire.Propose{Next: next, Note: note}
	for _, change := range changes {
		if change.dictionary != nil {
			op.Dictionaries = append(op.Dictionaries, change.dictionary)
		}
	}
	return a.propose(ctx, current, op)
}

func (a Admin) propose(ctx context.Context, current *identity.Cluster, op *wire.Propose) (*Proposal, error) {
	if !utf8.ValidString(op.Note) {
		return nil, invalid(errors.New("the note must be UTF-8"))
	}
	result, err := a.client.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Propose{Propose: op}})
	if errors.Is(err, ErrConflict) {
		if now := a.pastPublications(ctx, current); now != nil {
			op.Next.Version = now.Version() + 1
			return a.propose(ctx, now, op)
		}
	}
	if err != nil {
		return nil, err
	}
	info := result.GetProposal()
	info.Next, info.Note = op.Next, op.Note
	p, err := newProposal(current, info)
	if err != nil {
		return nil, err
	}
	return p, a.approveForOthers(ctx, p)
}

// pastPublications returns the configuration in force if only publications of keys have led to it, and otherwise nil.
// Those take a version with no vote, so a hostile leader could put one ahead of each proposal.
func (a Admin) pastPublications(ctx context.Context, then *identity.Cluster) *identity.Cluster {
	_, err := a.client.conn.Describe(ctx)
	now, voted := a.client.conn.Cluster(), then.Voted()
	if voted.Version = now.Version(); err != nil || now.Version() <= then.Version() || now.Era().ID != then.Era().ID || !proto.Equal(voted, now.Voted()) {
		return nil
	}
	return now
}

func changed(current *identity.Cluster, changes []Change) (*wire.Cluster, error) {
	next := control.Unchanged(current)
	for _, change := range changes {
		if identity.OwnerOf(change.group) != "" {
			return nil, fmt.Errorf("no vote decides group %.140q, since a name with '/' is a member's own: use ApplyOwn", change.group)
		}
		// A proposal is only the configuration that it leads to, in which this would be an update.
		if name := change.group; change.creates && current.Group(name) != nil && !slices.ContainsFunc(next.Groups, func(g *wire.Group) bool { return g.Name == name }) {
			return nil, fmt.Errorf("one proposal cannot delete group %s and create it again: create it once the deletion is applied", name)
		}
		if change.apply == nil {
			return nil, errors.New("a Change must come from one of this package's functions")
		}
		if change.reopens {
			if !identity.RetentionPaused(current) {
				return nil, errors.New("the cluster is open, and retention is not paused")
			}
			next.Settings.ReopenedIn = current.Era().Serial
		}
		err := change.apply(next)
		if err == nil && change.faulty != nil {
			err = identity.SetFaulty(next, current.Roster(), *change.faulty)
		}
		if err != nil {
			return nil, err
		}
		for _, t := range next.Topics {
			if t.Name == change.topic {
				current.SettlePrivacy(next, t)
			}
		}
	}
	if err := identity.MakeRoom(current, next); err != nil {
		return nil, err
	}
	if rules := current.Rules(); !proto.Equal(rules.Read(next), next) {
		lacked := "stores, skips, reading keys or overlap of CAs"
		if rules >= identity.FourthRules {
			lacked = "place for this change"
		}
		return nil, fmt.Errorf("version %d of the rules has no %s: run tallylog cluster upgrade first", rules, lacked)
	}
	checked, err := current.Succeed(next)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(control.CheckOneMember(current, checked), current.CheckVote(checked), control.CheckEffects(current, checked), checkReadingKeys(current, checked)); err != nil {
		return nil, err
	}
	if len(config.Differences(current.Config, checked.Config)) == 0 {
		return nil, errors.New("this would change nothing")
	}
	return checked.Voted(), nil
}

func (a Admin) approveForOthers(ctx context.Context, p *Proposal) error {
	for _, approver := range a.client.conn.Profile.Approvers {
		if len(p.Approvers) >= p.Needed || a.client.conn.Cluster().Admits(approver.Credential.Peer, time.Now().UnixNano()) != nil {
			continue
		}
		other := a.client.as(ctx, approver)
		if err := cmp.Or(other.Admin().approve(ctx, p), other.Close()); err != nil {
			return fmt.Errorf("%w: proposal %s was made, but an approval failed: %s", ErrUnknown, p.ID, client.Cause(err))
		}
	}
	return nil
}

// NewestRules is the latest version of the rules that this package has. On a cluster that
// follows a later one, every call but [Client.Status] fails with ErrOutdated.
const NewestRules = int(identity.NewestRules)

// Upgrade proposes a later version of the rules. Once approved, it takes force when every
// broker has them, but for those of up to f members that it goes without. Such a broker
// then stops until it is upgraded, and counts as a fault meanwhile.
func (a Admin) Upgrade(ctx context.Context, note string, rules int, without ...string) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, client.Unasked(err)
	}
	current := a.client.conn.Cluster()
	if rules <= int(current.Rules()) || rules > NewestRules {
		return nil, invalid(fmt.Errorf("the cluster follows version %d of the rules, and this program has up to version %d, so it cannot propose version %d",
			current.Rules(), NewestRules, rules))
	}
	op := &wire.Propose{Next: control.Upgraded(current, identity.Rules(rules)), Note: note}
	for _, name := range without {
		member, err := blocking.MemberNamed(current, name)
		if err != nil {
			return nil, err
		}
		seat, _ := current.SeatOf(member) // the cluster refuses one that nobody holds
		op.Without = append(op.Without, uint32(seat))
	}
	return a.propose(ctx, current, op)
}

// Proposals returns the open ones, oldest first.
func (a Admin) Proposals(ctx context.Context) ([]*Proposal, error) {
	list, err := a.listProposals(ctx, nil)
	if err != nil {
		return nil, err
	}
	proposals := []*Proposal{}
	for _, open := range list.GetProposals() {
		p, err := a.readProposal(ctx, list, hex.EncodeToString(open.Id))
		if err == nil {
			proposals = append(proposals, p)
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return proposals, nil
}

// Proposal returns one that is open.
func (a Admin) Proposal(ctx context.Context, id string) (*Proposal, error) {
	list, err := a.listProposals(ctx, nil)
	if err != nil {
		return nil, client.Unasked(err)
	}
	return a.readProposal(ctx, list, id)
}

func (a Admin) listProposals(ctx context.Context, wanted []byte) (*wire.ClusterInfo, error) {
	return a.client.conn.DescribeMore(ctx, &wire.DescribeCluster{Proposals: true, Proposal: wanted})
}

// readProposal takes one from a list, and asks for its contents if the list had no room for them.
func (a Admin) readProposal(ctx context.Context, list *wire.ClusterInfo, id string) (*Proposal, error) {
	open, err := findProposal(list, id)
	if err == nil && open.Next == nil {
		if list, err = a.listProposals(ctx, open.Id); err != nil {
			return nil, client.Unasked(err)
		}
		open, err = findProposal(list, id)
	}
	if err != nil {
		return nil, err
	}
	current, err := a.client.conn.Cluster().Instead(list.GetCluster()) // in the present era
	if err != nil {
		return nil, err
	}
	return newProposal(current, open)
}

func findProposal(list *wire.ClusterInfo, id string) (*wire.ProposalInfo, error) {
	// A prefix will not do: a proposer could search for a second proposal that shares it.
	i := slices.IndexFunc(list.GetProposals(), func(p *wire.ProposalInfo) bool { return hex.EncodeToString(p.Id) == id })
	if i < 0 {
		return nil, fmt.Errorf("%w: open proposal %.80q %w: give its whole id; it may have been applied, withdrawn or overtaken", ErrRefused, id, ErrNotFound)
	}
	return list.Proposals[i], nil
}

// Approve adds the member's approval. The one that makes a quorum applies the proposal,
// unless it is an upgrade that must wait for a broker. It fails with ErrTrimmed if
// retention has passed the start of a group that the proposal creates.
func (a Admin) Approve(ctx context.Context, id string) (*Proposal, error) {
	p, err := a.toApprove(ctx, id)
	if err != nil {
		return nil, err
	}
	if p.harm != nil {
		return nil, invalid(p.harm)
	}
	if err := a.checkStarts(ctx, a.client.conn.Cluster(), p.next); err != nil {
		return nil, err
	}
	if err := a.checkLost(ctx, p.next); err != nil {
		return nil, err
	}
	return p, a.approve(ctx, p)
}

// listPatience is how long an approval waits for a list that may never come.
const listPatience = 5 * time.Second

// toApprove is like Proposal. But under the earliest rules, large proposals can make the list too long
// to send, and even an upgrade must be approved. The id is enough for that, so it then does without the contents.
func (a Admin) toApprove(ctx context.Context, id string) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, client.Unasked(err)
	}
	current := a.client.conn.Cluster()
	if current.Rules().PageProposals() {
		return a.Proposal(ctx, id)
	}
	listing, cancel := context.WithTimeout(ctx, min(blocking.TimeLeft(ctx)/2, listPatience))
	defer cancel()
	list, err := a.listProposals(listing, nil)
	if err != nil {
		return &Proposal{ID: id, Version: current.Version() + 1, Needed: current.Quorum()}, nil
	}
	return a.readProposal(ctx, list, id)
}

func (a Admin) approve(ctx context.Context, p *Proposal) error {
	id, err := decodeHex("proposal id", p.ID, proof.Size)
	if err != nil {
		return err
	}
	result, err := a.client.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: id}}})
	if err != nil {
		return err
	}
	trust := a.client.conn.Core.Trust
	p.count(trust.Cluster(), result.GetProposal())
	// New keys or addresses take force a moment after the last approval. Nothing can stop
	// them now, so a failure to see that is no failure of this call.
	for p.Applied && err == nil && trust.Cluster().Version() < p.Version {
		_, err = a.client.conn.Describe(ctx)
	}
	// An upgrade takes force after its last approval too, but only if every broker is ready.
	if !p.Applied && len(p.Approvers) >= p.Needed {
		info, _ := a.client.conn.DescribeMore(ctx, &wire.DescribeCluster{HistoryFrom: p.Version})
		p.Applied = len(info.GetHistory()) > 0 && bytes.Equal(info.History[0].Proposal.Id, id)
	}
	return nil
}

// Withdraw takes back the member's approval or, if it is the proposer, the proposal.
func (a Admin) Withdraw(ctx context.Context, id string) error {
	proposal, err := decodeHex("proposal id", id, proof.Size)
	if err == nil {
		_, err = a.client.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: proposal}}})
	}
	return err
}

// Revoke ends certificates of the member's own CA for good, by their serial numbers
// in hexadecimal, and with them their earlier and later renewals. It needs no vote.
//
// A member can revoke 4,096 numbers. Past that, each admin's key can still revoke 16, up to 1,024 in all, and
// tallylog cert revoke has as many again with the CA's key. Retiring a CA raises the 4,096 by the number then listed, to at most 8,192.
func (a Admin) Revoke(ctx context.Context, serials ...string) error {
	revoke := &wire.Revoke{}
	for _, text := range serials {
		serial, err := decodeHex("serial number", text, len(identity.Serial{}))
		if err != nil {
			return err
		}
		revoke.Serials = append(revoke.Serials, serial)
	}
	_, err := a.client.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Revoke{Revoke: revoke}})
	if err != nil {
		return err
	}
	if err := a.client.conn.Profile.NoteRevoked(revoke.Serials); err != nil {
		a.client.log.WarnContext(ctx, "the revocation is in force but could not be noted, so repeat it after any recovery from a backup", "error", err)
	}
	return nil
}

// newProposal fills in defaults as the brokers will, so that Changes are what takes effect.
func newProposal(current *identity.Cluster, info *wire.ProposalInfo) (*Proposal, error) {
	next, err := current.Succeed(info.Next)
	if err != nil {
		return nil, err
	}
	p := describeProposal(current, info)
	p.next, p.harm = next.Config, control.CheckEffects(current, next)
	if info.RebasedTo > 0 {
		p.harm = cmp.Or(p.harm, checkPublishedKeys(current, next))
	}
	p.Note, p.Version, p.Changes = info.Note, next.Version(), config.Differences(current.Config, next.Config)
	// No own group may stand in the way of a vote, so one that would no longer be valid goes.
	for _, g := range current.Groups() {
		if identity.OwnerOf(g.Name) != "" && next.OwnGroup(g.Name) == nil {
			p.Changes = append(p.Changes, Difference{Subject: "group " + g.Name, Setting: "own group", Old: "in use", New: "deleted"})
		}
	}
	return p, nil
}

// checkPublishedKeys is for a proposal that has outlived other changes, one of which may have shut out a holder of its reading key.
func checkPublishedKeys(current, next *identity.Cluster) error {
	for id := range current.Members() {
		m := current.Member(id)
		used := identity.KeyInForce(m, "").Public
		wanted := next.Member(id).GetReadingKey()
		if next.SharesIssuer(current, id) && !slices.Equal(used, m.ReadingKey) && !slices.Equal(wanted, m.ReadingKey) && !slices.Equal(wanted, used) && !next.Gone(id) {
			return fmt.Errorf("%s has published another reading key, and a revoked reader may have the one in this proposal: have it withdrawn", m.Name)
		}
	}
	return nil
}

// describeProposal fills in all but what the proposal says.
func describeProposal(c *identity.Cluster, info *wire.ProposalInfo) *Proposal {
	p := &Proposal{ID: hex.EncodeToString(info.Id), Needed: c.Quorum()}
	p.count(c, info)
	return p
}

func (p *Proposal) count(c *identity.Cluster, info *wire.ProposalInfo) {
	p.Proposer, p.Without = c.Member(wire.MemberID(info.GetProposer())).GetName(), config.BrokerNames(c, info.GetWithout())
	p.Approvers, p.Applied = config.MemberNames(c.Config, info.GetApprovers()), info.GetApplied()
	p.Version = max(p.Version, info.GetRebasedTo())
}

func decodeHex(what, text string, size int) ([]byte, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != size {
		return nil, invalid(fmt.Errorf("%s %.80q is not %d hexadecimal digits", what, text, 2*size))
	}
	return b, nil
}
