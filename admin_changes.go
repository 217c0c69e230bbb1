package tallylog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Change is one edit of the shared configuration, for [Admin.Propose]. In access
// lists "*" stands for every member, and any setting left zero gets its default.
type Change struct {
	apply      func(*wire.Cluster) error
	topic      string // the one whose readers it may set, if any
	group      string // the one that it changes, if any
	creates    bool   // that group
	dictionary []byte
	faulty     *int
	reopens    bool
}

var needsEdit = Change{apply: func(*wire.Cluster) error { return errors.New("an update needs a function that edits") }}

// CreateTopic adds a topic. Its name can never change. It is private unless its readers are all the members.
func CreateTopic(topic TopicConfig) Change {
	return Change{topic: topic.Name, apply: func(c *wire.Cluster) error {
		if slices.ContainsFunc(c.Topics, func(t *wire.Topic) bool { return t.Deleted && t.Name == topic.Name }) {
			return identity.NameWasUsed(topic.Name)
		}
		created, err := config.Topic(topic).Wire(c, identity.LastTopic(c)+1)
		c.Topics = append(c.Topics, created)
		return err
	}}
}

// UpdateTopic changes a topic's access lists or retention.
func UpdateTopic(name string, edit func(*TopicConfig)) Change {
	if edit == nil {
		return needsEdit
	}
	change := changeNamed("topic", name, (*wire.Cluster).GetTopics, func(c *wire.Cluster, i int) (err error) {
		topic := config.TopicOf(c, c.Topics[i])
		edit((*TopicConfig)(&topic))
		was := c.Topics[i]
		if topic.Lanes != was.Lanes {
			return fmt.Errorf("topic %s can be given another number of lanes only by a split", name)
		}
		if only := topic.OnlyFrom; only != "" && only != string(was.OnlyFrom) && !slices.ContainsFunc(c.Groups, func(g *wire.Group) bool { return g.Name == only }) {
			return fmt.Errorf("there is no group %q", only)
		}
		if c.Topics[i], err = topic.Wire(c, was.Id); err == nil {
			c.Topics[i].Private = was.Private
			c.Topics[i].Lost, c.Topics[i].FirstLanes, c.Topics[i].Dictionary, c.Topics[i].Deleted = was.Lost, was.FirstLanes, was.Dictionary, was.Deleted
		}
		return err
	})
	change.topic = name
	return change
}

// SplitTopic gives a topic any multiple of its L lanes. Lane i goes on, and some of its keys move to i+L, i+2L
// and so on. Every key keeps its order, and no client needs a restart. It cannot be undone.
func SplitTopic(name string, lanes int) Change {
	return changeNamed("topic", name, (*wire.Cluster).GetTopics, func(c *wire.Cluster, i int) error { return identity.Split(c, c.Topics[i], lanes) })
}

// SplitTopics is [SplitTopic] for several at once. Topics that share a group that was voted for can be split only so.
func SplitTopics(names []string, lanes int) Change {
	return Change{apply: func(c *wire.Cluster) error {
		for _, name := range names {
			if err := SplitTopic(name, lanes).apply(c); err != nil {
				return err
			}
		}
		return nil
	}}
}

// AddDictionary has producers compress a topic's later values, with a dictionary made from some typical ones.
// It holds samples whole, every member can read it, and it is kept for ever, so give invented ones.
func AddDictionary(topic string, samples [][]byte) Change {
	dictionary, err := packed.Train(samples)
	change := changeNamed("topic", topic, (*wire.Cluster).GetTopics, func(c *wire.Cluster, i int) error {
		if c.Topics[i].Private {
			return fmt.Errorf("topic %s is private, and the length of a compressed value would tell brokers of its contents", topic)
		}
		hash := sha256.Sum256(dictionary)
		c.Topics[i].Dictionary = hash[:]
		return err
	})
	change.dictionary = dictionary
	return change
}

// DeleteTopic ends a topic that has no group, and removes its events once its archives have them. Its name cannot be
// used again. From version 7 of the rules, a later proposal takes its place if it needs that, unless it has archives or an archive age.
func DeleteTopic(name string) Change {
	return changeNamed("topic", name, (*wire.Cluster).GetTopics, func(c *wire.Cluster, i int) error {
		c.Topics[i].Deleted, c.Topics[i].RetentionAge, c.Topics[i].RetentionBytes = true, 0, 0
		return nil
	})
}

// CreateGroup adds a group. It starts at the given offset of each lane, or with nil at
// the oldest kept events. [Client.OffsetsAt] gives the offsets for a time. Each lane must
// hold its start, or end there, until the proposal is applied. A name can be used
// again only in a later proposal than the one that deletes its group.
//
// With several topics, start has all the lanes of the first, then those of the second, and so on.
// Take them all for one time, as [CutNow] does, and past any split that the topics did not have together.
func CreateGroup(group GroupConfig, start []uint64) Change {
	return Change{group: group.Name, creates: true, apply: func(c *wire.Cluster) error {
		created, err := config.Group(group).Wire(c, start)
		c.Groups = append(c.Groups, created)
		return err
	}}
}

// UpdateGroup changes a group's members, copies or timeouts. Nothing moves its offsets.
func UpdateGroup(name string, edit func(*GroupConfig)) Change {
	if edit == nil {
		return needsEdit
	}
	return changeGroup(name, func(c *wire.Cluster, i int) (err error) {
		group := config.GroupOf(c, c.Groups[i])
		edit((*GroupConfig)(&group))
		was := c.Groups[i]
		if c.Groups[i], err = group.Wire(c, was.Start); err == nil {
			c.Groups[i].Paused, c.Groups[i].Bounds = was.Paused, was.Bounds
		}
		return err
	})
}

// DeleteGroup forgets a group and its offsets, so that retention no longer waits for it.
func DeleteGroup(name string) Change {
	return changeGroup(name, func(c *wire.Cluster, i int) error {
		c.Groups = slices.Delete(c.Groups, i, i+1)
		return nil
	})
}

// UpdateSettings changes those of the whole cluster.
func UpdateSettings(edit func(*Settings)) Change {
	if edit == nil {
		return needsEdit
	}
	return Change{apply: func(c *wire.Cluster) error {
		settings, reopened := config.SettingsOf(c.Settings), c.Settings.GetReopenedIn()
		edit((*Settings)(&settings))
		c.Settings = settings.Wire()
		c.Settings.ReopenedIn = reopened
		return nil
	}}
}

// Reopen lets clients work and events expire again, after a recovery that may have lost votes.
// First repeat every lost vote, revocation and request to pause.
func Reopen() Change {
	return Change{apply: func(*wire.Cluster) error { return nil }, reopens: true}
}

// ResumeRetention is the same vote as [Reopen]. Under version 7 of the rules, only retention waits for it.
func ResumeRetention() Change { return Reopen() }

// Ban shuts out a member's clients and relays, or lets them back. Its broker goes on.
func Ban(member string, banned bool) Change {
	return changeMember(member, func(m *wire.Member) { m.Banned = banned })
}

// MoveMember gives a member's broker another address.
func MoveMember(member, address string) Change {
	return changeMember(member, func(m *wire.Member) { m.Address = address })
}

// SetStores gives a member its whole list of stores. One that is left out is drained, and with
// none the member's broker keeps and serves events itself.
func SetStores(member string, addresses ...string) Change {
	return changeMember(member, func(m *wire.Member) { identity.SetStores(m, addresses...) })
}

// ReplaceMember gives the member of the card's name its keys and address. Every
// certificate from the old CA stops working. The member keeps its stores, unless the card lists others.
func ReplaceMember(card Card) Change {
	return changeNamed("member", card.Name, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error {
		m := c.Members[i]
		m.Ca, m.BrokerKey, m.Address, m.FormerCa = config.Card(card).Wire().Ca, card.BrokerKey, card.Address, nil
		if identity.RulesOf(c).HavePrivateTopics() {
			m.ReadingKey = card.ReadingKey
		}
		if len(card.Stores) > 0 {
			identity.SetStores(m, card.Stores...)
		}
		return nil
	})
}

// ChangeCA gives the member of the card's name the CA on it, and changes nothing else. Certificates
// of the old CA go on working until [RetireCA].
func ChangeCA(card Card) Change {
	return changeNamed("member", card.Name, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error {
		m, ca := c.Members[i], config.Card(card).Wire().Ca
		if bytes.Equal(m.Ca, ca) {
			return fmt.Errorf("%s has the CA on that card already: tallylog setup new-ca makes another", card.Name)
		}
		m.Ca, m.FormerCa = ca, m.Ca
		return nil
	})
}

// RetireCA ends the certificates of a member's former CA. Its broker's must have been renewed.
func RetireCA(member string) Change {
	return changeMember(member, func(m *wire.Member) { m.FormerCa = nil })
}

// SetReadingKeys gives the members of some cards the reading keys on them. Later events of
// private topics are closed to their old ones.
func SetReadingKeys(cards ...Card) Change {
	return Change{apply: func(c *wire.Cluster) error {
		for _, card := range cards {
			if len(card.ReadingKey) == 0 {
				return fmt.Errorf("the card of %s has no reading key: that member must run tallylog setup reading-key", card.Name)
			}
			if err := changeMember(card.Name, func(m *wire.Member) { m.ReadingKey = card.ReadingKey }).apply(c); err != nil {
				return err
			}
		}
		return nil
	}}
}

func changeMember(name string, edit func(*wire.Member)) Change {
	return changeNamed("member", name, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error {
		edit(c.Members[i])
		return nil
	})
}

func changeGroup(name string, edit func(c *wire.Cluster, i int) error) Change {
	change := changeNamed("group", name, (*wire.Cluster).GetGroups, edit)
	change.group = name
	return change
}

func changeNamed[T interface{ GetName() string }](kind, name string, list func(*wire.Cluster) []T, edit func(c *wire.Cluster, i int) error) Change {
	return Change{apply: func(c *wire.Cluster) error {
		i := slices.IndexFunc(list(c), func(x T) bool {
			topic, _ := any(x).(*wire.Topic)
			return x.GetName() == name && (!topic.GetDeleted() || identity.IsInArchives(topic)) // so that a dead archive can be unlisted
		})
		if i < 0 {
			return fmt.Errorf("%s %q %w", kind, name, ErrNotFound)
		}
		return edit(c, i)
	}}
}

// AdmitMember makes the card's member a candidate, which sees every open topic at once, and votes once it has the
// history. It takes any seat that an expulsion left empty. It joins each list of an open topic or its groups that has every voter.
//
// A card with no broker key makes a participant, which joins the same lists and never votes. One change may admit many of those.
func AdmitMember(cards ...Card) Change {
	return Change{apply: func(c *wire.Cluster) error {
		for _, card := range cards {
			if err := identity.Admit(c, config.Card(card).Wire()); err != nil {
				return err
			}
		}
		return nil
	}}
}

// UpdateAllowance changes a participant's.
func UpdateAllowance(participant string, edit func(*Allowance)) Change {
	if edit == nil {
		return needsEdit
	}
	return changeNamed("member", participant, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error {
		allowance := config.AllowanceOf(c.Members[i])
		if allowance == nil {
			return fmt.Errorf("%s is no participant, so the cluster's settings limit it", participant)
		} else if c.Members[i].Left {
			return fmt.Errorf("%s has left the cluster", participant)
		}
		edit((*Allowance)(allowance))
		c.Members[i].Allowance = allowance.Wire()
		return nil
	})
}

// SwapMember is AdmitMember for a candidate that takes a voter's place. That one then leaves as by [RemoveMember].
func SwapMember(card Card, leaver string) Change {
	return changeVoter(leaver, func(c *wire.Cluster, m wire.MemberID) error { return identity.Swap(c, config.Card(card).Wire(), m) })
}

// RemoveMember ends a member's vote and its clients for good, once a quorum of the others have all history. It also
// drops a candidate or participant at once, or closes the seat that an expelled member left empty.
func RemoveMember(member string) Change { return changeVoter(member, identity.Remove) }

// ExpelMember shuts a member out at once and for good. Its seat counts as a fault until it is filled or closed.
func ExpelMember(member string) Change { return changeVoter(member, identity.Expel) }

// SetFaulty changes f, the number of voters that may be hostile, which takes 3f+1 voters.
func SetFaulty(f int) Change {
	return Change{apply: func(*wire.Cluster) error { return nil }}.WithFaulty(f)
}

// WithFaulty has f change in the same step as an admission, swap or removal.
func (c Change) WithFaulty(f int) Change {
	c.faulty = &f
	return c
}

// CancelMemberChange gives up an admission, swap, removal or change of f that is approved and not yet in force.
func CancelMemberChange() Change { return Change{apply: identity.Cancel} }

func changeVoter(name string, edit func(*wire.Cluster, wire.MemberID) error) Change {
	return changeNamed("member", name, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error { return edit(c, wire.MemberID(i)) })
}
