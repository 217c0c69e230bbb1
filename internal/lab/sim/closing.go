package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// AsVoted says that the growing topic's events name their writer and unpack whole, that a group gets none past
// its cut, and that none is appended with a dictionary before its vote, from a member that has left, or to a deleted topic.
const AsVoted check.Promise = "as-voted"

// stuckRow is one that no handler of the voted group gets past, under the fifth rules.
const stuckRow = growingKeys + 1

func growingValue(row int64) []byte {
	return fmt.Appendf(nil, "pay %d cents from account %d to the account of the clearing house", row*row, row)
}

var dictionary = sync.OnceValue(func() []byte {
	var samples [][]byte
	for row := range int64(1000) {
		samples = append(samples, growingValue(row))
	}
	trained, err := packed.Train(samples)
	if err != nil {
		panic(err)
	}
	return trained
})

// addParticipant returns its id, which is in no list yet.
func addParticipant(c *wire.Cluster) uint32 {
	admitted, id := proto.CloneOf(c), wire.MemberID(len(c.Members))
	if err := identity.Admit(admitted, new(identitytest.Keys).Participant(id)); err != nil {
		panic(err)
	}
	c.Members, c.Roster = admitted.Members, admitted.Roster
	return uint32(id)
}

// amend takes one of the steps that the fifth rules allow, unless it has been taken.
func (s *splits) amend() {
	r := s.run
	switch cluster, admin := r.exported.Cluster(), r.admins[0]; {
	case r.plan.rules < identity.FifthRules:
	case s.stuck != nil && len(cluster.Group(growing).Bounds) == 0:
		next := r.nextConfig()
		next.Groups[slices.IndexFunc(next.Groups, isGrowing)].Bounds = wire.Encode(&wire.GroupBounds{Rejections: []*wire.VotedRejection{s.stuck}})
		proposeAmong(pick(r.rand, r.admins), r.admins, &wire.Propose{Next: next})
	case r.plan.retention == ampleRetention && cluster.Group(s.own) == nil:
		admin.Submit(describeTopic(s.topic), requestDeadline, func(result *wire.Result, err error) {
			if err == nil {
				makeOwn(admin, s.own, s.topic, result.GetTopic().GetEnds())
			}
		})
	case len(cluster.Topic(s.topic).Dictionary) == 0:
		next, hash := r.nextConfig(), sha256.Sum256(dictionary())
		next.Topics[s.topic-1].Dictionary, s.mayPack = hash[:], true
		proposeAmong(pick(r.rand, r.admins), r.admins, &wire.Propose{Next: next, Dictionaries: [][]byte{dictionary()}})
	}
}

func isGrowing(g *wire.Group) bool { return g.Name == growing }

// makeOwn asks for a group that ends at some offsets, if any.
func makeOwn(admin *client.Client, name string, topic wire.TopicID, until []uint64) {
	group := &wire.Group{Name: name, Topic: uint32(topic), Members: []uint32{uint32(admin.Credential.Member)}, Bounds: wire.Encode(&wire.GroupBounds{Until: until})}
	op := &wire.Revoke{OwnGroup: wire.Encode(&wire.OwnGroupChange{Group: group})}
	admin.Submit(&wire.Request{Op: &wire.Request_Revoke{Revoke: op}}, requestDeadline, func(*wire.Result, error) {})
}

// due returns how many rows a group must get. They have one writer, so those before a cut are the first.
func (s *splits) due(cluster *identity.Cluster, group string) (rows int64) {
	if group == growing {
		return s.rows
	}
	for _, end := range identity.BoundsOf(cluster.Group(group)).Until {
		rows += int64(end)
	}
	return rows
}

func (s *splits) judgeContents(e fetch.Event) {
	plain, err := s.packer.Unpack(e.Event)
	if err == nil {
		_, plain = plain.KeyValue()
	}
	if !bytes.Equal(plain, growingValue(e.Event.Timestamp())) || e.Origin.Member != s.writer || e.Event.Packed() && !s.mayPack {
		s.run.violate(AsVoted, "row %d comes from member %d as %q, %v, and was packed: %v", e.Event.Timestamp(), e.Origin.Member, plain, err, e.Event.Packed())
	} else if e.Event.Packed() {
		s.run.result.Fired["packed event"]++
	}
}

// shutOut removes the writer if it is a participant, or else deletes the topic. The writer then has more rows.
func (s *splits) shutOut() {
	r := s.run
	removes := r.keys.Cluster.Participant(s.writer) && r.rand.IntN(2) == 0
	r.carry(r.admins, func(c *identity.Cluster) bool { return c.Member(s.writer).Left && removes || c.Group(growing) == nil }, func(c *wire.Cluster) {
		if !removes || identity.Remove(c, s.writer) != nil {
			c.Groups, c.Topics[s.topic-1].Deleted = slices.DeleteFunc(c.Groups, isGrowing), true
		}
	})
	r.result.Fired[map[bool]string{true: "participant removed", false: "topic deleted"}[removes]]++
	s.barred, s.rows = s.rows, s.rows+growingKeys
	r.wait(time.Second)
	for _, n := range s.nodes {
		n.dismiss()
	}
}
