package cli

import (
	"context"
	"fmt"
	"net"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/server/monitor"
)

func (a *app) kafka() *cobra.Command {
	var config kafka.Config
	var address, metrics, unknownGroups, users string
	var files kafka.TLSFiles
	cmd := &cobra.Command{
		Use:   "kafka --listen ADDR",
		Short: "Let Kafka clients produce and consume, through a verifying gateway",
		Long: `Let Kafka clients produce and consume, through a verifying gateway.

Its clients act as the profile's member. So it admits only programs of its own user, on
loopback, unless it has users or TLS files. With --users, each client signs in by SASL, and
acts under its user's profile. It prints a line that starts with "ready".`,
		Example: `  tallylog kafka --listen 127.0.0.1:9092 &
  echo 'acct-1:pay 10' | kcat -b 127.0.0.1:9092 -P -t payments -K : -X partitioner=murmur2_random
  kcat -b 127.0.0.1:9092 -G settlement payments`,
		Args: arguments(0),
		RunE: a.run(func(ctx context.Context, _ []string) error {
			var ok bool
			if config.UnknownGroups, ok = map[string]kafka.UnknownGroups{"assign": kafka.OnlyAssign, "oldest": kafka.FromOldest, "end": kafka.FromEnd, "refuse": kafka.Refuse}[unknownGroups]; !ok {
				return badInputf("--unknown-groups must be assign, oldest, end or refuse, not %q", unknownGroups)
			} else if files != (kafka.TLSFiles{}) && (files.Certificate == "" || files.Key == "" || files.ClientCA+users == "") {
				return badInputf("TLS takes --tls-cert and --tls-key, with --tls-client-ca or --users or both")
			}
			clients, err := pool.Dial(func() (*tallylog.Client, error) { return a.connect(ctx) })
			if err != nil {
				return err
			}
			defer clients.Close()
			if users != "" {
				config.Users, err = dialUsers(ctx, users)
			}
			for _, user := range config.Users {
				defer user.Clients.Close()
			}
			if err != nil {
				return err
			}
			listener, err := kafka.Listen(address, files)
			if err != nil {
				return badInput(err)
			}
			defer func() { _ = listener.Close() }()
			config.Clients, config.Timeout, config.Log = clients, a.timeout, a.logger()
			return blocking.UntilOutdated(ctx, blocking.Of(clients.Any()), func(ctx context.Context) error { return a.serveKafka(ctx, config, listener, metrics) })
		}),
	}
	requiredFlag(cmd, &address, "listen", "the `HOST:PORT` to listen at")
	flags := cmd.Flags()
	flags.StringVar(&config.Advertise, "advertise", "", "the `HOST:PORT` that clients are told to dial (default: the one that they reached)")
	flags.StringVar(&config.AfterRecovery, "after-recovery", "", "the `ID` of the last recovery whose losses the Kafka programs have been checked for, as the gateway logs it")
	// Making groups lets a program subscribe under a new id at once. It is off, since a mistyped id would have every kept
	// payment settled again. Turn it on where no program acts on what it reads. See journal/decisions/kafka-users-and-groups.md.
	flags.StringVar(&unknownGroups, "unknown-groups", "assign", "`WHAT` an unknown group.id gets: assign (it may read partitions of its choice), refuse, "+
		"or a group that starts at oldest or end, if the profile has the role admin")
	flags.StringVar(&metrics, "metrics", "", "the `HOST:PORT` of metrics and probes, or off (default: on loopback, 50 ports above its own)")
	// It admits producers with another partitioner (gain not measured). It is off, since a key in two lanes
	// has no order. Turn it on only if that order does not matter. See journal/decisions/switches.md.
	flags.BoolVar(&config.AnyLane, "any-lane", false, "accept a keyed record in another lane than its key's, which can break that key's order")
	// It spares producers the change to a new count. It is off, since the topic cannot then be read through the gateway.
	// Turn it on for producers that are not idempotent or must not pause. See journal/decisions/splits.md.
	flags.StringToIntVar(&config.Partitions, "partitions", nil, "show producers `TOPIC=N` partitions however it is split, and refuse its readers")
	flags.StringVar(&files.Certificate, "tls-cert", "", "the gateway's certificate, a PEM `FILE`")
	flags.StringVar(&files.Key, "tls-key", "", "its key, a PEM `FILE`")
	flags.StringVar(&files.ClientCA, "tls-client-ca", "", "the CA that must have signed each client's certificate, a PEM `FILE`")
	// It lets programs with different rights share a gateway (gain not measured). It is off, since it needs passwords.
	// Turn it on when one profile would give some program too much. See journal/decisions/kafka-users-and-groups.md.
	flags.StringVar(&users, "users", "", "make clients sign in by SASL PLAIN, with a TOML `FILE` of each user's password and profile")
	return cmd
}

// dialUsers returns those that it has dialled, even with an error.
func dialUsers(ctx context.Context, path string) (map[string]kafka.User, error) {
	listed, err := config.ReadUsers(path)
	users := map[string]kafka.User{}
	for name, user := range listed {
		clients, err := pool.Dial(func() (*tallylog.Client, error) { return dial(ctx, user.Profile) })
		if err != nil {
			return users, fmt.Errorf("the profile of user %s: %w", name, err)
		}
		users[name] = kafka.User{Password: user.Password, Clients: clients}
	}
	return users, badInput(err)
}

func (a *app) serveKafka(ctx context.Context, config kafka.Config, listener net.Listener, metrics string) error {
	gateway, err := kafka.New(config)
	if err != nil {
		return badInput(err)
	}
	address := listener.Addr().String()
	stopMonitor, err := monitorGateway(gateway, metrics, address)
	if err != nil {
		return badInput(err)
	}
	defer stopMonitor()
	// Operators send this after renewing a certificate, which is taken up without it.
	signal.Ignore(syscall.SIGHUP)
	if err := a.ready(address, "Kafka clients can dial "+address); err != nil {
		return err
	}
	gateway.Serve(ctx, listener)
	return nil
}

func monitorGateway(gateway *kafka.Gateway, setting, listen string) (stop func(), err error) {
	at, err := config.MetricsAt(setting, listen)
	if err != nil {
		return nil, err
	}
	return server.ServeMonitor(monitor.OfGateway(gateway), at, gateway.Log)
}
