package kafka

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	protocol "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// A client that is told that it is no member joins again, just as a new program does. If its group.id has come to
// stand for another group, it would repeat or skip events there. So a consumer may join by a name alone only if
// that has never stood for another group. Otherwise it must give NAME@ID, which only a program that was set up anew does.

// groupID is a client's group.id.
type groupID struct {
	name   string
	pinned bool
	id     uint64
}

func parseGroupID(text string) groupID {
	name, number, _ := strings.Cut(text, "@")
	if id, err := strconv.ParseUint(number, 10, 64); err == nil {
		return groupID{name, true, id}
	}
	return groupID{name: text}
}

// meaning tells a group from every other, past or present.
type meaning struct {
	name string
	id   uint64
}

// group is what a group.id stands for.
type group struct {
	*tallylog.GroupConfig
	asked groupID
}

// group asks the cluster what a group.id stands for.
func (c *catalog) group(ctx context.Context, id string) (group, error) {
	v, err := c.cluster(ctx)
	if err != nil {
		return group{}, err
	}
	return v.group(id)
}

// group returns the one of just that name, or else the member's own. The caller checks any id, with is.
func (v *view) group(id string) (group, error) {
	asked := parseGroupID(id)
	for _, name := range []string{asked.name, v.member + "/" + asked.name} {
		if i := slices.IndexFunc(v.Groups, func(g tallylog.GroupConfig) bool { return g.Name == name }); i >= 0 {
			return group{&v.Groups[i], asked}, nil
		}
	}
	if asked.pinned { // so it is neither made nor passed over
		return group{}, fmt.Errorf("there is no group %.140q: see 'tallylog group list': %w", asked.name, kerr.InvalidGroupID)
	}
	return group{}, fmt.Errorf("group %.64q %w: groups are made with 'tallylog group create'", id, tallylog.ErrNotFound)
}

// is takes the id that the group has now.
func (g group) is(id uint64) error {
	if g.asked.pinned && g.asked.id != id {
		return g.refusal(fmt.Sprintf("group %s does not have the id %d, so that may be a deleted group's", g.Name, g.asked.id), id)
	}
	return nil
}

func (g group) refusal(why string, id uint64) error {
	return fmt.Errorf("%s. A consumer of an earlier group could repeat or skip events in the present one. To work in it, set group.id to %s@%d: %w",
		why, g.Name, id, kerr.InvalidGroupID)
}

// admit says whether consumers may work in a group by the group.id that they gave.
func (c *catalog) admit(ctx context.Context, g group) error {
	describe := &protocol.GroupRequest{Op: &protocol.GroupRequest_Describe{Describe: &protocol.DescribeGroup{Group: g.Name}}}
	result, err := blocking.Of(c.client).Submit(ctx, &protocol.Request{Op: &protocol.Request_Group{Group: describe}})
	if err != nil {
		return err
	}
	present := result.GetGroup().GetInfo().GetIdentity()
	if g.asked.pinned {
		return g.is(present.GetId())
	}
	used, err := c.usedBefore(ctx, g, present)
	if !used && err == nil { // before the seventh rules, the cluster keeps no names of deleted own groups
		now := meaning{g.Name, present.GetId()}
		first, _ := c.meant.LoadOrStore(g.asked.name, now)
		used = first != now
	}
	if used {
		return g.refusal(fmt.Sprintf("the name %s may have stood for another group", g.asked.name), present.GetId())
	}
	return err
}

func (c *catalog) usedBefore(ctx context.Context, g group, present *protocol.GroupIdentity) (bool, error) {
	conn, follows := blocking.Of(c.client), present.GetFollows() > 0
	if identity.OwnerOf(g.Name) != "" {
		if follows || g.asked.name == g.Name {
			return follows, nil
		}
		return c.votedAway(ctx, g.asked.name)
	}
	// Before the seventh rules, a group lists no namesakes.
	own := conn.Cluster().OwnGroup(c.client.Member() + "/" + g.Name)
	if own != nil && own.Id <= present.GetId() || slices.Contains(present.GetNamesakes(), uint32(conn.Core.Credential.Member)) {
		return true, nil
	}
	if !follows {
		return false, nil
	}
	return c.votedAway(ctx, g.Name) // in a cluster that began under the first rules, every group follows some other
}

// votedAway reports whether the members have ever deleted a group of a name.
func (c *catalog) votedAway(ctx context.Context, name string) (bool, error) {
	deleted, err := c.client.DeletedGroups(ctx, name)
	return len(deleted) > 0, err
}
