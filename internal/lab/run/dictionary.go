package run

import (
	"context"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// addDictionary has the members vote for one, made from other payments than the load's.
func (h *Host) addDictionary(ctx context.Context) error {
	client, err := tallylog.Dial(ctx, h.dir.Profile())
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	_, err = client.Admin().Propose(ctx, "", tallylog.AddDictionary(devnet.Topic, payment.Samples(h.Scenario.Rand("dictionary"), 500)))
	return err
}
