package tallylog

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ApplyOwn changes one of the member's own groups at once, with no vote. It takes any Change of a group named
// MEMBER/NAME, such as [CreateGroup], [UpdateGroup], [RejectEvent] or [DeleteGroup]. Members may be left empty,
// since no other can work in it. Retention does not wait for it, so its workers get ErrTrimmed if it is overtaken.
// Past the member's quota the error is ErrLimit, and beside another change of the group it may be ErrConflict.
//
// Only the member's own proofs list the group's commits. A search of its ledger from before the member last deleted any
// such group must give [HistoryFilter.GroupID]. A limited certificate cannot name one, but the pattern MEMBER* covers
// them all. The group is deleted with any of its topics, when the member may no longer read one, or when one is split without the others.
func (a Admin) ApplyOwn(ctx context.Context, change Change) error {
	conn := a.client.conn
	if _, err := conn.Describe(ctx); err != nil {
		return client.Unasked(err)
	}
	current, self := conn.Cluster(), conn.Core.Credential.Member
	name, member, old := change.group, current.Member(self).GetName(), current.OwnGroup(change.group)
	switch owner := identity.OwnerOf(name); {
	case current.Rules() < identity.FifthRules:
		return invalid(fmt.Errorf("version %d of the rules has no own groups: run tallylog cluster upgrade first", current.Rules()))
	case owner == "":
		return invalid(fmt.Errorf("only a group named %s/NAME needs no vote", member))
	case owner != member:
		return fmt.Errorf("%w: %w: the own groups of %s are named %[3]s/NAME", ErrRefused, ErrDenied, member)
	case change.creates && old != nil:
		return invalid(fmt.Errorf("there is already a group named %s", name))
	}
	if err := identity.CheckGroupName(name); err != nil {
		return invalid(err)
	}
	draft := current.Unchanged()
	if draft.Groups = nil; old != nil {
		draft.Groups = append(draft.Groups, proto.CloneOf(old.Group))
	}
	if err := change.apply(draft); err != nil {
		return invalid(err)
	}
	if err := a.makeRoomForRejections(ctx, current, draft); err != nil {
		return invalid(err)
	}
	op := &wire.OwnGroupChange{Group: &wire.Group{Name: name}, Replaces: old.GetRevision(), Delete: len(draft.Groups) == 0}
	if !op.Delete {
		if op.Group = draft.Groups[0]; op.Group.Name != name {
			return invalid(errors.New("a group cannot be renamed"))
		} else if len(op.Group.Members) == 0 {
			op.Group.Members = []uint32{uint32(self)}
		}
	}
	if len(op.Group.MoreTopics) > 0 && current.Rules() < identity.SeventhRules { // which would make it with only the first
		return invalid(fmt.Errorf("version %d of the rules gives a group only one topic: run tallylog cluster upgrade first", current.Rules()))
	}
	if err := a.checkStarts(ctx, current, draft); err != nil {
		return err
	}
	_, err := conn.Submit(ctx, &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{OwnGroup: wire.Encode(op)}}})
	return err
}

// RetireRelay says that a standalone relay of this admin's member is no longer meant to run, so that it is not
// missed. It needs no vote. A relay that is stopped in good order says so itself.
func (a Admin) RetireRelay(ctx context.Context, address string) error {
	conn := a.client.conn
	if _, err := conn.Describe(ctx); err != nil {
		return client.Unasked(err)
	}
	if rules := conn.Cluster().Rules(); rules < identity.SeventhRules {
		return invalid(fmt.Errorf("version %d of the rules forgets a relay by itself, %v after it falls silent", rules, control.StreamIdle))
	}
	_, err := conn.Submit(ctx, &wire.Request{Op: &wire.Request_RetireRelay{RetireRelay: []byte(address)}})
	return err
}
