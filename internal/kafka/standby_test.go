package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/tallytest"
)

// Package appender promises a retry is stored once "whichever of the member's gateways took the first try".
func TestRetryThroughAGatewayThatWasAlreadyRunningIsStoredOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	standby := &rig{TB: t, cluster: r.cluster, client: r.client, config: r.config, address: devnet.Loopback(devnettest.Ports(t), 1)[0].Address}
	standby.config.Name = "standby"
	standby.start()
	defer func() { standby.stop() }()
	wantOffset(t, standby.dial("other").produce(6, 0, 0, "other"), 0)

	wantOffset(t, r.dial("p").produce(7, 0, 0, "pay 10"), 1) // the answer is lost
	r.stop()
	standby.dial("p").produce(7, 0, 0, "pay 10")
	r.wantStored("other", "pay 10")
}
