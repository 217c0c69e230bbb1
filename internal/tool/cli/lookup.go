package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

// completionTimeout keeps a shell from hanging on a cluster that is down.
const completionTimeout = time.Second

// kind is one sort of named thing in a cluster's configuration.
type kind[T any] struct {
	noun string
	all  func(*tallylog.ClusterInfo) []T
	name func(T) string
}

var (
	topics = kind[tallylog.TopicConfig]{"topic",
		func(c *tallylog.ClusterInfo) []tallylog.TopicConfig { return c.Topics },
		func(t tallylog.TopicConfig) string { return t.Name }}
	groups = kind[tallylog.GroupConfig]{"group",
		func(c *tallylog.ClusterInfo) []tallylog.GroupConfig { return c.Groups },
		func(g tallylog.GroupConfig) string { return g.Name }}
	members = kind[tallylog.MemberInfo]{"member",
		func(c *tallylog.ClusterInfo) []tallylog.MemberInfo { return c.Members },
		func(m tallylog.MemberInfo) string { return m.Name }}
	relays = kind[tallylog.RelayInfo]{"relay",
		func(c *tallylog.ClusterInfo) []tallylog.RelayInfo { return c.Relays },
		func(r tallylog.RelayInfo) string { return r.Address }}
)

func (k kind[T]) names(c *tallylog.ClusterInfo) []string {
	var names []string
	for _, x := range k.all(c) {
		names = append(names, k.name(x))
	}
	return names
}

func (k kind[T]) find(c *tallylog.ClusterInfo, name string) (found T, err error) {
	names := k.names(c)
	i := slices.Index(names, name)
	if i < 0 {
		return found, badInputf("%s %q not found: the cluster has %.200s", k.noun, name, cmp.Or(strings.Join(names, ", "), "none"))
	}
	return k.all(c)[i], nil
}

// fetch describes the cluster, and finds one thing in it.
func (k kind[T]) fetch(ctx context.Context, c *tallylog.Client, name string) (*tallylog.ClusterInfo, T, error) {
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		var none T
		return nil, none, err
	}
	found, err := k.find(cluster, name)
	return cluster, found, err
}

// list is the command that prints them all.
func (k kind[T]) list(a *app, text func(*table, ...T)) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: fmt.Sprintf("List the %ss", k.noun), Example: fmt.Sprintf("  tallylog %s list", k.noun), Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			cluster, err := c.DescribeCluster(ctx)
			if err != nil {
				return err
			}
			return a.print(map[string]any{k.noun + "s": k.all(cluster)}, func(t *table) { text(t, k.all(cluster)...) })
		}),
	}
}

// describe is the command that prints one.
func (k kind[T]) describe(a *app, argument, example string, text func(*table, T)) *cobra.Command {
	return &cobra.Command{
		Use: "describe " + argument, Short: "Show one " + k.noun, Example: fmt.Sprintf("  tallylog %s describe %s", k.noun, example),
		Args: arguments(1), ValidArgsFunction: k.complete(a),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			_, found, err := k.fetch(ctx, c, args[0])
			if err != nil {
				return err
			}
			return a.print(found, func(t *table) { text(t, found) })
		}),
	}
}

// complete offers the cluster's names to a shell.
func (k kind[T]) complete(a *app) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		c, err := dial(ctx, a.profilePath())
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer func() { _ = c.Close() }()
		cluster, err := c.DescribeCluster(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return k.names(cluster), cobra.ShellCompDirectiveNoFileComp
	}
}

func checkLane(topic tallylog.TopicConfig, lane int) error {
	if lane < 0 || lane >= int(topic.Lanes) {
		return fmt.Errorf("topic %s has lanes 0 to %d, and no lane %d", topic.Name, topic.Lanes-1, lane)
	}
	return nil
}
