package sim

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// OwnKeyOnly says that what passes between a voter and its stores is closed to other members.
const OwnKeyOnly check.Promise = "own-key-only"

var innerChannels = []string{"tallylog/store-", "tallylog/pass/", "tallylog/home/", "tallylog/rows/"}

// liarsNetwork fails the run if another member answers a liar on an inner channel.
type liarsNetwork struct {
	transport.Network
	liar *brokerNode
}

func (n liarsNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	inner := slices.ContainsFunc(innerChannels, func(prefix string) bool { return strings.HasPrefix(ch.Name, prefix) })
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler {
		handler := open(c)
		if inner && to.Member != n.liar.member {
			handler.Receive = func(transport.Frame) (func(), error) {
				n.liar.run.violate(OwnKeyOnly, "%s has answered member %d on %s", to.Address, n.liar.member, ch.Name)
				return nil, errInjected
			}
		}
		return handler
	}, failed)
}
