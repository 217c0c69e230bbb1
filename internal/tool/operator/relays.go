package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// RelayCondition is what a dial of a standalone relay shows.
type RelayCondition struct {
	Expires time.Time
	// Problems is the relay's own list. One of an earlier release gives none.
	Problems []*wire.Problem
}

// ReachRelay dials a relay as a producer would, and then asks it what is wrong. It fails unless
// a relay of that member answers at that address. It needs no role.
func ReachRelay(ctx context.Context, client *tallylog.Client, relay tallylog.RelayInfo) (RelayCondition, error) {
	c := blocking.Of(client)
	member, err := blocking.MemberNamed(c.Cluster(), relay.Member)
	if err != nil {
		return RelayCondition{}, err
	}
	target := transport.Target{Member: member, Address: relay.Address}
	expires, err := reach(ctx, c, channel.Produce, target)
	if err != nil {
		return RelayCondition{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, health.Patience)
	defer cancel()
	problems, err := askProblems(ctx, c, target)
	return RelayCondition{expires, problems}, err
}

func askProblems(ctx context.Context, c *blocking.Conn, target transport.Target) ([]*wire.Problem, error) {
	return blocking.Await(ctx, c, func(done func([]*wire.Problem, error)) func() {
		var open transport.Conn
		ended := false
		hangUp := func() {
			if ended = true; open != nil {
				open.Close()
			}
		}
		c.Network.Dial(c.Loop, channel.Problems, target, func(conn transport.Conn) transport.Handler {
			if open = conn; ended {
				hangUp()
			}
			return transport.Handler{
				Receive: transport.Decoding(func(m *wire.Problems, _ []byte) (func(), error) {
					return func() {
						hangUp()
						done(health.VetProblems(m.Problems), nil)
					}, nil
				}),
				Closed: func(err error) { done(nil, fmt.Errorf("it hung up without saying how it is: %w", err)) },
			}
		}, func(error) { done(nil, nil) }) // it has just answered on the older channel
		return hangUp
	})
}

// LackingRelays names the members that have stores and no standalone relay.
func LackingRelays(cluster *tallylog.ClusterInfo) (names []string) {
	for _, m := range cluster.Members {
		if len(m.Stores) > 0 && m.Standing == "voter" && !slices.ContainsFunc(cluster.Relays, func(r tallylog.RelayInfo) bool { return r.Member == m.Name && !r.Embedded }) {
			names = append(names, m.Name)
		}
	}
	return names
}

// MissingRelays words LackingRelays.
func MissingRelays(cluster *tallylog.ClusterInfo) (problems []tallylog.Problem) {
	for _, member := range LackingRelays(cluster) {
		problems = append(problems, tallylog.Problem{Kind: tallylog.ProblemRelay, Member: member, Text: "it has stores, and no standalone relay is running"})
	}
	return problems
}

// SilenceAdvice says what to do about one of the cluster's silent relays.
func SilenceAdvice(relay tallylog.RelayInfo) string {
	return "bring it back, or have an admin of " + relay.Member + " run tallylog relay retire " + relay.Address
}

// RelayProblems names the standalone relays that are silent, do not answer, say that they are unwell, or whose certificates end soon.
func RelayProblems(ctx context.Context, client *tallylog.Client, cluster *tallylog.ClusterInfo) []tallylog.Problem {
	relays := slices.Concat(cluster.Relays, cluster.SilentRelays)
	problems := make([][]tallylog.Problem, len(relays))
	var dials sync.WaitGroup
	for i, relay := range relays {
		if !relay.Embedded {
			dials.Go(func() { problems[i] = problemsOfRelay(ctx, client, relay, i >= len(cluster.Relays)) })
		}
	}
	dials.Wait()
	return slices.Concat(problems...)
}

func problemsOfRelay(ctx context.Context, client *tallylog.Client, relay tallylog.RelayInfo, silent bool) (problems []tallylog.Problem) {
	add := func(text string) {
		problems = append(problems, tallylog.Problem{Kind: tallylog.ProblemRelay, Member: relay.Member, Text: text})
	}
	if silent {
		add("the brokers no longer hear its relay at " + relay.Address + ": " + SilenceAdvice(relay))
	}
	found, err := ReachRelay(ctx, client, relay)
	if err != nil {
		add("its relay at " + relay.Address + " does not answer")
	} else if when := health.Expiring(found.Expires, time.Now()); when != "" {
		add("the certificate of its relay at " + relay.Address + " " + when + ": run tallylog cert renew")
	}
	for _, p := range found.Problems {
		add("its relay at " + relay.Address + " says: " + p.Text)
	}
	return problems
}
