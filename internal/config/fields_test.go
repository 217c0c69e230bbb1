package config

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// encoded has the fields whose bytes are a message.
var encoded = map[protoreflect.FullName]proto.Message{
	"tallylog.Cluster.roster": &wire.Roster{}, "tallylog.Member.allowance": &wire.Allowance{},
	"tallylog.Topic.lost": &wire.Lost{}, "tallylog.Group.bounds": &wire.GroupBounds{},
}

// fullest returns a cluster that has a message of each kind. Its last member is a participant.
func fullest(t *testing.T) *identity.Cluster {
	keys := identitytest.New(4, 1)
	return identitytest.Changed(keys.Cluster, func(c *wire.Cluster) {
		if identity.Swap(c, keys.Member(4), 3) != nil || identity.Admit(c, keys.Participant(5)) != nil {
			t.Fatal("the members cannot be admitted")
		}
		c.Topics[0].Readers, c.Topics[0].Writers, c.Groups[0].Members = []uint32{0}, nil, nil // so that a leaver changes no list
		hash := slices.Repeat([]byte{1}, 32)
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "other", Lanes: 4, Readers: []uint32{0}, Archives: identity.ListArchives([]uint32{0}), Lost: wire.Encode(&wire.Lost{
			Ranges: []*wire.LostRange{{Topic: 2, From: 3, To: 9, Before: hash}}, Steps: []*wire.LostSteps{{Topic: 2, After: 3, Height: 9, Previous: hash}},
		})})
		c.Groups[0].Bounds = wire.Encode(&wire.GroupBounds{Rejections: []*wire.VotedRejection{{Reason: "bad"}}})
	})
}

// eachChange changes every field below m in turn, calls seen, and puts the field back. Of a list of messages it takes the last.
func eachChange(t *testing.T, m protoreflect.Message, seen func(protoreflect.FieldDescriptor)) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		f := fields.Get(i)
		had, was := m.Has(f), proto.Clone(m.Interface()).ProtoReflect().Get(f)
		switch {
		case encoded[f.FullName()] != nil:
			inner := encoded[f.FullName()].ProtoReflect().New()
			if err := proto.Unmarshal(was.Bytes(), inner.Interface()); err != nil {
				t.Fatal(err)
			}
			eachChange(t, inner, func(leaf protoreflect.FieldDescriptor) {
				m.Set(f, protoreflect.ValueOfBytes(wire.Encode(inner.Interface())))
				seen(leaf)
			})
		case f.Message() != nil && !had:
			t.Fatalf("the fullest cluster needs a %s", f.FullName())
		case f.Message() != nil && f.IsList():
			eachChange(t, m.Get(f).List().Get(was.List().Len()-1).Message(), seen)
		case f.Message() != nil:
			eachChange(t, m.Get(f).Message(), seen)
		case f.IsList():
			list := m.Mutable(f).List()
			list.Append(another(t, list.NewElement()))
			seen(f)
		case f.FullName() == "tallylog.Group.more_topics": // it must name a topic that exists
			m.Set(f, protoreflect.ValueOfBytes(wire.PackIDs(2)))
			seen(f)
		default:
			m.Set(f, another(t, was))
			seen(f)
		}
		if m.Clear(f); had {
			m.Set(f, was)
		}
	}
}

func another(t *testing.T, value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case uint32:
		return protoreflect.ValueOf(v + 1)
	case uint64:
		return protoreflect.ValueOf(v + 1)
	case int64:
		return protoreflect.ValueOf(v + 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case string:
		return protoreflect.ValueOf(v + "x")
	case []byte:
		if len(v) == 0 {
			return protoreflect.ValueOf(slices.Repeat([]byte("x"), 40))
		}
		return protoreflect.ValueOf(append([]byte{v[0] + 1}, v[1:]...))
	}
	t.Fatalf("no way to change a %T", value.Interface())
	return value
}

func TestAChangeOfAnyFieldHasARowInAProposalsTable(t *testing.T) {
	notProposed := []protoreflect.FullName{
		"tallylog.Cluster.own_groups", "tallylog.Member.revoked", // a proposal that has any is refused
		"tallylog.Cluster.name", "tallylog.Cluster.version", "tallylog.Roster.number", // only one value is valid
		"tallylog.Topic.id", "tallylog.LostRange.topic", "tallylog.LostSteps.topic", // likewise
	}
	old := fullest(t).Config
	next := proto.CloneOf(old)
	eachChange(t, next.ProtoReflect(), func(f protoreflect.FieldDescriptor) {
		if !slices.Contains(notProposed, f.FullName()) && len(Differences(old, next)) == 0 {
			t.Errorf("approvers would not see a change of %s", f.FullName())
		}
	})
}

func TestARecoveryTakesEachFieldFromTheNewestKeysOrFromTheKeptBlock(t *testing.T) {
	newest := map[protoreflect.Name][]protoreflect.Name{
		"Cluster":      {"rules"},
		"Member":       {"name", "ca", "former_ca", "broker_key", "address", "stores", "reading_key", "left"},
		"Allowance":    {"requests", "batches", "bytes", "producers", "workers", "connections", "groups"},
		"Roster":       {"number", "faulty", "draining"},
		"RosterSeat":   {"member", "closed"},
		"RosterChange": {"closes", "faulty"},
	}
	kept := map[protoreflect.Name][]protoreflect.Name{
		"Cluster": {"version", "name", "own_groups"},
		"Member":  {"banned", "revoked", "topic_keys"},
		"Topic": {
			"id", "name", "lanes", "writers", "readers", "retention_age", "retention_bytes", "private",
			"only_from", "first_lanes", "dictionary", "deleted", "archives", "archive_age",
		},
		"LostRange":      {"topic", "lane", "from", "to", "before"},
		"LostSteps":      {"topic", "height", "after", "previous"},
		"Group":          {"name", "topic", "more_topics", "members", "copies", "session_timeout", "handoff_deadline", "stall_age", "start", "allow_skips", "paused", "may_stall"},
		"GroupBounds":    {"until"},
		"VotedRejection": {"lane", "offset", "reason"},
		"Settings": {
			"retention_age", "retention_bytes", "checkpoint_bytes", "batches_per_second", "max_workers", "max_joins_per_minute", "max_producers", "max_streams",
			"reopened_in",
		},
	}
	backup := fullest(t)
	later := proto.CloneOf(backup.Config)
	eachChange(t, later.ProtoReflect(), func(f protoreflect.FieldDescriptor) {
		keys := &identity.Cluster{Config: later}
		got, err := backup.WithContacts(&wire.Opening{Members: keys.Contacts(), Roster: later.Roster, Rules: keys.KeptRules()})
		want := backup.Config
		if of := f.Parent().Name(); slices.Contains(newest[of], f.Name()) {
			want = later
		} else if !slices.Contains(kept[of], f.Name()) {
			t.Errorf("nothing says what a recovery does with %s", f.FullName())
		}
		if err != nil || !proto.Equal(got, want) {
			t.Errorf("a recovery takes %s from the wrong side (error %v)", f.FullName(), err)
		}
	})
}
