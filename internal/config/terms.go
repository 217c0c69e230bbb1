package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Everyone stands for all members in an access list.
const Everyone = "*"

// Card is what a member tells the others about itself. It holds no secret.
type Card struct {
	Name      string   `toml:"name" json:"name"`
	Address   string   `toml:"address" json:"address"`
	BrokerKey Base64   `toml:"broker_key" json:"broker_key"`
	CA        Base64   `toml:"ca" json:"ca"`
	Stores    []string `toml:"stores,omitempty" json:"stores,omitempty"`
	// ReadingKey is what private topics' events are encrypted to.
	ReadingKey Base64 `toml:"reading_key,omitempty" json:"reading_key,omitempty"`
}

// Allowance is what a participant may use. Zero means the default.
type Allowance struct {
	Requests    uint32 `json:"requests_per_second"`
	Batches     uint32 `json:"batches_per_second"`
	Bytes       Size   `json:"bytes_per_second"`
	Producers   uint32 `json:"producers"`
	Workers     uint32 `json:"workers"`
	Connections uint32 `json:"connections"`
	Groups      uint32 `json:"groups"`
}

// AllowanceOf returns nil unless the member is a participant.
func AllowanceOf(m *wire.Member) *Allowance {
	if a := identity.AllowanceOf(m); a != nil {
		return &Allowance{a.Requests, a.Batches, Size(a.Bytes), a.Producers, a.Workers, a.Connections, a.Groups}
	}
	return nil
}

// Wire returns the allowance as a member's entry holds it.
func (a Allowance) Wire() []byte {
	return wire.Encode(&wire.Allowance{Requests: a.Requests, Batches: a.Batches, Bytes: uint64(a.Bytes), Producers: a.Producers, Workers: a.Workers, Connections: a.Connections, Groups: a.Groups})
}

// Terms are all that members agree on, but for their cards. It is the readable
// form of a wire.Cluster: names in place of ids, and units on numbers.
type Terms struct {
	Name     string   `toml:"name" json:"name"`
	Settings Settings `toml:"settings" json:"settings"`
	Topics   []Topic  `toml:"topic,omitempty" json:"topics"`
	Groups   []Group  `toml:"group,omitempty" json:"groups"`
}

// Settings are those of the whole cluster. Zero means the default.
type Settings struct {
	RetentionAge      Duration `toml:"retention_age" json:"retention_age"`
	RetentionBytes    Size     `toml:"retention_bytes" json:"retention_bytes"`
	CheckpointBytes   Size     `toml:"checkpoint_bytes" json:"checkpoint_bytes"`
	BatchesPerSecond  uint32   `toml:"batches_per_second" json:"batches_per_second"`
	MaxWorkers        uint32   `toml:"max_workers" json:"max_workers"`
	MaxJoinsPerMinute uint32   `toml:"max_joins_per_minute" json:"max_joins_per_minute"`
	MaxProducers      uint32   `toml:"max_producers" json:"max_producers"`
	MaxStreams        uint32   `toml:"max_streams" json:"max_streams"`
}

// Topic lists the members that may use it. Nobody else may.
type Topic struct {
	Name    string   `toml:"name" json:"name"`
	Lanes   uint32   `toml:"lanes" json:"lanes"`
	Writers []string `toml:"writers" json:"writers"`
	Readers []string `toml:"readers" json:"readers"`
	// RetentionAge is the cluster's if it is zero. RetentionBytes is reserved out of the
	// cluster's, and the topics for which it is zero share the rest.
	RetentionAge   Duration `toml:"retention_age,omitempty" json:"retention_age,omitzero"`
	RetentionBytes Size     `toml:"retention_bytes,omitempty" json:"retention_bytes,omitzero"`
	// OnlyFrom, if set, names a group. The topic then takes only what writers emit as its workers.
	// It is off, since it refuses all producers. Turn it on for a topic of results. See journal/decisions/exactly-once.md.
	OnlyFrom string `toml:"only_from,omitempty" json:"only_from,omitzero"`
	// Archives names the members whose archives retention waits for. They keep its events for ArchiveAge, or if that is zero, for ever.
	// None is listed by default, since dead archivers fill the disks. List them if events must outlast retention.
	// See journal/decisions/archives-in-the-cluster.md.
	Archives   []string `toml:"archives,omitempty" json:"archives,omitempty"`
	ArchiveAge Duration `toml:"archive_age,omitempty" json:"archive_age,omitzero"`
}

// Group lists the members that may work in it. Zero means the default.
type Group struct {
	Name    string   `toml:"name" json:"name"`
	Topic   string   `toml:"topic,omitempty" json:"topic"`
	Topics  []string `toml:"topics,omitempty" json:"topics,omitempty"` // in its place, if there are several
	Members []string `toml:"members" json:"members"`
	// Copies is "full" or "digest". Digest cut p99 by a quarter in one run, but weakens what a commit shows,
	// so it is off. It suits workers whose links are the limit. See journal/decisions/measurement.md.
	Copies          string   `toml:"copies" json:"copies"`
	SessionTimeout  Duration `toml:"session_timeout" json:"session_timeout"`
	HandoffDeadline Duration `toml:"handoff_deadline" json:"handoff_deadline"`
	StallAge        Duration `toml:"stall_age" json:"stall_age"`
	// AllowSkips lets Kafka consumers seek past uncommitted events (gain not measured). It is off, since they
	// are skipped for every member. It suits programs that must seek forward. See journal/decisions/kafka.md.
	AllowSkips bool `toml:"allow_skips,omitempty" json:"allow_skips,omitzero"`
	// MayStall is how many of its members may be hostile, by default f and every participant that has a worker.
	MayStall uint32 `toml:"may_stall,omitempty" json:"may_stall,omitzero"`
}

var copiesNames = []string{wire.Copies_COPIES_FULL: "full", wire.Copies_COPIES_DIGEST: "digest"}

// Wire returns the member as a configuration first lists it.
func (c Card) Wire() *wire.Member {
	m := &wire.Member{Name: c.Name, Address: c.Address, BrokerKey: c.BrokerKey, Ca: c.CA, ReadingKey: c.ReadingKey}
	if identity.SetStores(m, c.Stores...); c.Participant() {
		m.Ca = identity.ParticipantCA(c.Name, c.CA)
	}
	return m
}

// Participant reports whether the member runs no broker.
func (c Card) Participant() bool { return len(c.BrokerKey) == 0 }

// CardOf undoes Card.Wire.
func CardOf(m *wire.Member) Card {
	return Card{m.Name, m.Address, m.BrokerKey, m.Ca, identity.StoresOf(m), m.ReadingKey}
}

// Wire returns version 1 of a configuration. It resolves names and checks nothing else.
func (t Terms) Wire(cards []Card) (*wire.Cluster, error) {
	c := &wire.Cluster{Version: 1, Name: t.Name, Settings: t.Settings.Wire()}
	for _, card := range cards {
		c.Members = append(c.Members, card.Wire())
	}
	for _, topic := range t.Topics {
		w, err := topic.Wire(c, uint32(len(c.Topics)+1))
		if err != nil {
			return nil, err
		}
		c.Topics = append(c.Topics, w)
	}
	for _, group := range t.Groups {
		w, err := group.Wire(c, nil)
		if err != nil {
			return nil, err
		}
		c.Groups = append(c.Groups, w)
	}
	return c, nil
}

// TermsOf undoes Terms.Wire for a valid configuration.
func TermsOf(c *wire.Cluster) Terms {
	t := Terms{Name: c.Name, Settings: SettingsOf(c.Settings), Topics: []Topic{}, Groups: []Group{}}
	for _, topic := range c.Topics {
		if !topic.Deleted {
			t.Topics = append(t.Topics, TopicOf(c, topic))
		}
	}
	for _, group := range c.Groups {
		t.Groups = append(t.Groups, GroupOf(c, group))
	}
	return t
}

// SettingsOf undoes Settings.Wire.
func SettingsOf(s *wire.Settings) Settings {
	return Settings{
		duration(s.RetentionAge), Size(s.RetentionBytes), Size(s.CheckpointBytes),
		s.BatchesPerSecond, s.MaxWorkers, s.MaxJoinsPerMinute, s.MaxProducers, s.MaxStreams,
	}
}

// TopicOf undoes Topic.Wire.
func TopicOf(c *wire.Cluster, t *wire.Topic) Topic {
	return Topic{
		t.Name, t.Lanes, MemberNames(c, t.Writers), MemberNames(c, t.Readers), duration(t.RetentionAge), Size(t.RetentionBytes), string(t.OnlyFrom),
		slices.Concat(MemberNames(c, identity.ArchivesOf(t))), duration(t.ArchiveAge),
	}
}

// GroupOf undoes Group.Wire.
func GroupOf(c *wire.Cluster, g *wire.Group) Group {
	topic, topics := "", TopicNames(c, lane.TopicsOf(g))
	if len(topics) == 1 {
		topic, topics = topics[0], nil
	}
	return Group{
		g.Name, topic, topics, MemberNames(c, g.Members), copiesNames[g.Copies],
		duration(g.SessionTimeout), duration(g.HandoffDeadline), duration(g.StallAge), g.AllowSkips, g.MayStall,
	}
}

// Wire returns the settings as a configuration holds them.
func (s Settings) Wire() *wire.Settings {
	return &wire.Settings{
		RetentionAge: s.RetentionAge.Nanoseconds(), RetentionBytes: uint64(s.RetentionBytes),
		CheckpointBytes: uint64(s.CheckpointBytes), BatchesPerSecond: s.BatchesPerSecond,
		MaxWorkers: s.MaxWorkers, MaxJoinsPerMinute: s.MaxJoinsPerMinute,
		MaxProducers: s.MaxProducers, MaxStreams: s.MaxStreams,
	}
}

// Wire resolves the topic's names in c.
func (t Topic) Wire(c *wire.Cluster, id uint32) (*wire.Topic, error) {
	writers, writersErr := memberIDs(c, t.Writers)
	readers, readersErr := memberIDs(c, t.Readers)
	archives, archivesErr := memberIDs(c, t.Archives)
	archives = slices.DeleteFunc(archives, func(id uint32) bool {
		return identity.IsParticipant(c.Members[id]) && !slices.Contains(t.Archives, c.Members[id].Name)
	})
	if err := cmp.Or(writersErr, readersErr, archivesErr); err != nil {
		return nil, fmt.Errorf("topic %q: %w", t.Name, err)
	}
	return &wire.Topic{
		Id: id, Name: t.Name, Lanes: t.Lanes, Writers: writers, Readers: readers,
		RetentionAge: t.RetentionAge.Nanoseconds(), RetentionBytes: uint64(t.RetentionBytes), OnlyFrom: []byte(t.OnlyFrom),
		Archives: identity.ListArchives(archives), ArchiveAge: t.ArchiveAge.Nanoseconds(),
	}, nil
}

// Wire resolves the group's names in c.
func (g Group) Wire(c *wire.Cluster, start []uint64) (*wire.Group, error) {
	if g.Topic != "" && len(g.Topics) > 0 {
		return nil, fmt.Errorf("group %q: give either topic or topics", g.Name)
	}
	var topics lane.Topics
	for _, name := range OneOrSeveral(g.Topic, g.Topics) {
		i := slices.IndexFunc(c.Topics, func(t *wire.Topic) bool { return t.Name == name && !t.Deleted })
		if i < 0 {
			return nil, fmt.Errorf("group %q: there is no topic %q", g.Name, name)
		}
		topics = append(topics, wire.TopicID(c.Topics[i].Id))
	}
	topic, more := topics.Wire()
	copies := slices.Index(copiesNames, cmp.Or(g.Copies, copiesNames[0]))
	if copies < 0 {
		return nil, fmt.Errorf("group %q: copies must be %s, not %q", g.Name, strings.Join(copiesNames, " or "), g.Copies)
	}
	members, err := memberIDs(c, g.Members)
	if err != nil {
		return nil, fmt.Errorf("group %q: %w", g.Name, err)
	}
	return &wire.Group{
		Name: g.Name, Topic: topic, MoreTopics: more, Members: members, Copies: wire.Copies(copies), Start: start,
		SessionTimeout:  g.SessionTimeout.Nanoseconds(),
		HandoffDeadline: g.HandoffDeadline.Nanoseconds(),
		StallAge:        g.StallAge.Nanoseconds(),
		AllowSkips:      g.AllowSkips,
		MayStall:        g.MayStall,
	}, nil
}

// memberIDs sorts the list, so that its order in a file does not change the fingerprint.
func memberIDs(c *wire.Cluster, names []string) ([]uint32, error) {
	var ids []uint32
	for _, name := range names {
		before := len(ids)
		for id, m := range c.Members {
			if name == m.Name || name == Everyone && !m.Left {
				ids = append(ids, uint32(id))
			}
		}
		if len(ids) == before {
			return nil, fmt.Errorf("there is no member %q", name)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// MemberNames spells out a valid list of members.
func MemberNames(c *wire.Cluster, ids []uint32) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = c.Members[id].Name
	}
	return names
}

// TopicNames spells out a valid list of topics.
func TopicNames(c *wire.Cluster, ids lane.Topics) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = identity.TopicName(c, id)
	}
	return names
}

// OneOrSeveral returns a list of topics, or else one topic.
func OneOrSeveral(topic string, topics []string) []string {
	if len(topics) > 0 {
		return topics
	}
	return []string{topic}
}

// BrokerNames spells out a list of seats.
func BrokerNames(c *identity.Cluster, seats []uint32) []string {
	names := make([]string, len(seats))
	for i, seat := range seats {
		names[i] = c.Broker(wire.Seat(seat)).GetName()
	}
	return names
}

func duration(nanos int64) Duration { return Duration{time.Duration(nanos)} }
