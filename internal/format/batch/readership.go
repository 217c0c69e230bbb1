package batch

import (
	"math"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
)

// MaxReadership is the highest version that a batch can name.
const MaxReadership = 1<<(32-cursorBits) - 1

// namedVersion is the one whose readers an event is encrypted for, or the highest there is if it names none.
func namedVersion(e lane.Event) uint32 {
	if version := private.Version(e); version != 0 {
		return version
	}
	return math.MaxUint32
}

// Encrypted reports whether any event claims to be.
func (b *Builder) Encrypted() bool { return b.encrypted }

// Readership returns the latest version that the batch may name. That is 0 if it has an event in
// the clear that c would encrypt, or one that is for another count of lanes.
func (b *Builder) Readership(c *identity.Cluster) uint32 {
	if c.Rules().Retired() { // which know no such field
		return 0
	}
	version := uint32(min(c.Version(), MaxReadership))
	for e := range b.Events() {
		if topic := e.Lane().Topic; !private.Encrypted(e) && c.Private(topic) || e.Count() != lane.CountOf(c.Topic(topic)) {
			return 0
		}
		version = min(version, namedVersion(e))
	}
	return version
}

// KnownUnder reports whether every build that has the rules in force can read the batch.
// One that cannot must not be ordered.
func (b *Batch) KnownUnder(c *identity.Cluster) bool {
	return (b.Readership == 0 || c.Rules() >= identity.FourthRules) && (b.Trailer == nil || c.Rules() >= identity.FifthRules) &&
		(!b.Dated() || c.Rules() >= identity.EighthRules)
}
