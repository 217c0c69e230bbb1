package kafka

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// recall reads what the gateway's earlier processes have noted. Other gateways may share the folder.
func (g *Gateway) recall() error {
	client := g.Clients.Any()
	files := filepath.Join(g.State, fmt.Sprintf("kafka.%.4x.%s.%s", blocking.Of(client).Cluster().ID[:], client.Member(), g.Name))
	err := os.MkdirAll(g.State, 0o700)
	if err == nil {
		err = g.catalog.recall(files + ".topics")
	}
	if err == nil {
		err = g.consumers.Recall(files + ".members")
	}
	if err != nil {
		return fmt.Errorf("the gateway cannot keep its state, for which --state names a folder: %w", err)
	}
	return nil
}
