package tallylog

import "github.com/tallyway/tallylog/internal/config"

// These types have the fields of those in the cluster file, and are converted to and from them.
// An alias would hide the fields from the documentation.

// Settings are those of the whole cluster. Zero means the default.
type Settings struct {
	// RetentionAge is how old events must be before they may go, unless their topic has its own.
	// RetentionBytes is the disk that all topics' history may take. Neither has a default.
	RetentionAge   Duration `toml:"retention_age" json:"retention_age"`
	RetentionBytes Size     `toml:"retention_bytes" json:"retention_bytes"`
	// CheckpointBytes is the most that a restart reads again.
	CheckpointBytes Size `toml:"checkpoint_bytes" json:"checkpoint_bytes"`
	// BatchesPerSecond is the budget of producers' signatures, by which relays pace them.
	BatchesPerSecond uint32 `toml:"batches_per_second" json:"batches_per_second"`
	// These limit each member. A stream is a relay's.
	MaxWorkers        uint32 `toml:"max_workers" json:"max_workers"`
	MaxJoinsPerMinute uint32 `toml:"max_joins_per_minute" json:"max_joins_per_minute"`
	MaxProducers      uint32 `toml:"max_producers" json:"max_producers"`
	MaxStreams        uint32 `toml:"max_streams" json:"max_streams"`
}

// TopicConfig is a topic's lanes, access lists and retention.
type TopicConfig struct {
	Name  string `toml:"name" json:"name"`
	Lanes uint32 `toml:"lanes" json:"lanes"`
	// Writers and Readers name the members that may use it, or are "*" for all.
	// A topic that only some may read is private, and its events are encrypted.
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

// GroupConfig is a group's topic, access list and timeouts. Zero means the default.
type GroupConfig struct {
	Name  string `toml:"name" json:"name"`
	Topic string `toml:"topic,omitempty" json:"topic"`
	// Topics takes the place of Topic for a group of two to eight, which must have equal numbers of lanes, and 4,096 at
	// most together. Lane i of all of them has one owner, which gets their events by block, and within a block in this order.
	Topics []string `toml:"topics,omitempty" json:"topics,omitempty"`
	// Members names those that may work in it, or is "*" for all.
	Members []string `toml:"members" json:"members"`
	// Copies is "full" if f+1 brokers each send a worker the bytes, and "digest" if only one does. Digest cut
	// p99 from 149 to 115 ms at 150,000 events/s, and gained nothing at 400,000, in one run each. It is off by
	// default, since a commit then shows only that the owner, or a broker in league with it, had the bytes.
	// Turn it on when workers' links are the limit and the group accepts that. See journal/decisions/measurement.md.
	Copies string `toml:"copies" json:"copies"`
	// SessionTimeout is how long a silent worker keeps its lanes.
	SessionTimeout Duration `toml:"session_timeout" json:"session_timeout"`
	// HandoffDeadline is how long an owner may take to give up a lane. Keep it above the slowest handler call.
	HandoffDeadline Duration `toml:"handoff_deadline" json:"handoff_deadline"`
	// StallAge is how old an uncommitted event may get before its lane goes to another member.
	StallAge Duration `toml:"stall_age" json:"stall_age"`
	// AllowSkips lets Kafka consumers seek past uncommitted events, which are then listed as rejected. The
	// gain was not measured. It is off by default, since one stray seek skips payments for every member. Turn
	// it on only for a group whose Kafka programs must seek forward, such as those that keep offsets in a
	// database. See "Seeking forward" in journal/decisions/kafka.md.
	AllowSkips bool `toml:"allow_skips,omitempty" json:"allow_skips,omitzero"`
	// MayStall is how many of its members may be hostile, by default f and every participant that has a worker. Only delays depend on it.
	MayStall uint32 `toml:"may_stall,omitempty" json:"may_stall,omitzero"`
}

// AllTopics returns Topics, or else Topic.
func (g GroupConfig) AllTopics() []string { return config.OneOrSeveral(g.Topic, g.Topics) }

// Card is what a member tells the others about itself. It holds no secret. A participant's has no address or broker key.
type Card struct {
	Name    string `toml:"name" json:"name"`
	Address string `toml:"address" json:"address"`
	// BrokerKey and CA are bytes, which TOML and JSON show in base64.
	BrokerKey config.Base64 `toml:"broker_key" json:"broker_key"`
	CA        config.Base64 `toml:"ca" json:"ca"`
	// Stores are the addresses of its stores, if it has any.
	Stores []string `toml:"stores,omitempty" json:"stores,omitempty"`
	// ReadingKey is what private topics' events are encrypted to.
	ReadingKey config.Base64 `toml:"reading_key,omitempty" json:"reading_key,omitempty"`
}

// Allowance is what a participant may use. Zero means the default.
//
// All participants together may have 131,072 requests a second, 32,768 producers, 16,384 workers, 64 groups, and half
// of a server's connections once those run short. Relays scale their batches and bytes down to what they can spare. A
// participant may join six times a minute for each worker, and six more, and may have 64 lanes open for each
// connection. Its workers have room for their groups' lanes even beyond that.
type Allowance struct {
	// Requests include commits. A large one counts once for each 4 KiB.
	Requests uint32 `json:"requests_per_second"`
	// Batches and Bytes are what its producers may send through any one relay.
	Batches   uint32 `json:"batches_per_second"`
	Bytes     Size   `json:"bytes_per_second"`
	Producers uint32 `json:"producers"`
	Workers   uint32 `json:"workers"`
	// Connections is for each server. Its admins have as many again.
	Connections uint32 `json:"connections"`
	// Groups is how many of its own it may have, by default none.
	Groups uint32 `json:"groups"`
}

// Duration is a struct whose one field is an embedded time.Duration, so make one with
// Duration{Duration: time.Minute}. TOML and JSON show it as in "90s" or "7d".
type Duration = config.Duration

// Size is a uint64 that counts bytes. TOML and JSON show it as in "512MiB".
type Size = config.Size
