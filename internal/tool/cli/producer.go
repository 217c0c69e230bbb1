package cli

import (
	"context"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) producer() *cobra.Command {
	var member string
	list := &cobra.Command{
		Use: "list", Short: "List open sessions, and names that can resume", Example: "  tallylog producer list --member bank-0", Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			producers, err := listProducers(ctx, c, member)
			if err != nil {
				return err
			}
			return a.printProducers(producers)
		}),
	}
	describe := &cobra.Command{
		Use: "describe NAME|SESSION", Short: "Show one producer, with its cursor if it is your member's",
		Example: "  tallylog producer describe monday", Args: arguments(1),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			producers, err := listProducers(ctx, c, member)
			if err != nil {
				return err
			}
			producers = slices.DeleteFunc(producers, func(p tallylog.ProducerInfo) bool {
				return p.Name != args[0] && strconv.FormatUint(p.Session, 10) != args[0]
			})
			if len(producers) == 0 {
				return noProducer(args[0])
			}
			return a.printProducers(producers)
		}),
	}
	for _, cmd := range []*cobra.Command{list, describe} {
		cmd.Flags().StringVar(&member, "member", "", "only this `MEMBER`'s")
	}
	return parent("producer", "List, describe and forget producers", list, describe, a.producerForget())
}

func (a *app) producerForget() *cobra.Command {
	return &cobra.Command{
		Use: "forget NAME", Short: "Drop the name and cursor of one of your member's producers that has ended",
		Example: "  tallylog producer forget monday", Args: arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			// The cluster would forget any name, and so hide a misspelt one.
			own, err := c.Producers(ctx, c.Member())
			if err != nil {
				return unwritten(err)
			}
			if !slices.ContainsFunc(own, func(p tallylog.ProducerInfo) bool { return p.Name == args[0] }) {
				return noProducer(args[0])
			}
			if err := c.ForgetProducer(ctx, args[0]); err != nil {
				return err
			}
			return a.report("forgotten", args[0])
		}),
	}
}

func noProducer(name string) error {
	return badInputf("producer %q not found: see tallylog producer list", name)
}

// listProducers lists those of all members if member is empty.
func listProducers(ctx context.Context, c *tallylog.Client, member string) ([]tallylog.ProducerInfo, error) {
	names := []string{member}
	if member == "" {
		cluster, err := c.DescribeCluster(ctx)
		if err != nil {
			return nil, err
		}
		names = members.names(cluster)
	}
	all := []tallylog.ProducerInfo{}
	for _, name := range names {
		producers, err := c.Producers(ctx, name)
		if err != nil {
			return nil, err
		}
		all = append(all, producers...)
	}
	return all, nil
}

func (a *app) printProducers(producers []tallylog.ProducerInfo) error {
	return a.print(map[string]any{"producers": producers}, func(t *table) {
		t.row("MEMBER", "SESSION", "NAME", "OPEN", "CERTIFICATE", "BATCHES", "IDLE", "CURSOR")
		for _, p := range producers {
			t.row(p.Member, p.Session, p.Name, p.Open, p.Holder, p.Batches, seconds(p.Idle.Duration), when(p.Cursor != nil, strconv.QuoteToASCII(string(p.Cursor))))
		}
	})
}
