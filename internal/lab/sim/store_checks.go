package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// FiledAfterCheckpoint says that a store files a chapter only once its voter would find that after a power loss.
const FiledAfterCheckpoint check.Promise = "filed-after-checkpoint"

func (s *storeNode) watchFiling(config *broker.Config) {
	b := s.of
	if b.character != sound {
		return
	}
	config.Disk = watchedDisk{config.Disk, func(_, to string) {
		var after, height uint64
		if !named(to, "places-%d-%d", &after, &height) || b.diskReplaced {
			return
		}
		// A chapter that a jump brings may come before its checkpoint, and an old one may have gone since.
		if !slices.ContainsFunc(b.Disk.SyncedNames(), func(name string) bool {
			var checkpoint uint64
			return named(name, "checkpoint-%d", &checkpoint) && checkpoint >= height || name == fmt.Sprintf("chapter-%d-%d", after, height)
		}) {
			s.run.violate(FiledAfterCheckpoint, "%s filed the chapter at height %d, which its voter has not synced", s.Address, height)
		}
	}}
}

// OwnKeyOnly says that what passes between a voter and its stores is closed to other members.
const OwnKeyOnly check.Promise = "own-key-only"

var innerChannels = []string{"tallylog/store-", "tallylog/pass/", "tallylog/home/", "tallylog/rows/"}

// liarsNetwork fails the run if another member answers a liar on an inner channel.
func (b *brokerNode) liarsNetwork(network transport.Network) transport.Network {
	return tapped(network, nil, func(name string, c transport.Conn, open transport.Opener) transport.Handler {
		handler := open(c)
		if c.Peer().Member != b.member && slices.ContainsFunc(innerChannels, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			handler.Receive = func(transport.Frame) (func(), error) {
				b.run.violate(OwnKeyOnly, "member %d has answered member %d on %s", c.Peer().Member, b.member, name)
				return nil, errInjected
			}
		}
		return handler
	})
}
