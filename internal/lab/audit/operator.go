package audit

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/cli"
)

// Operation is something that the members do amid the faults, mostly with tallylog's commands.
type Operation string

// The operations.
const (
	Upgrade    Operation = "upgrade"    // the rules are upgraded
	Recovery   Operation = "recovery"   // f+1 disks are lost, and nothing else may be
	Retention  Operation = "retention"  // a busy topic overflows beside a held one
	Revocation Operation = "revocation" // a key is revoked
	Remake     Operation = "remake"     // a group is deleted and made again
	Forgery    Operation = "forgery"    // a hostile worker forges commits
	Clocks     Operation = "clocks"     // clocks are stepped
	Privacy    Operation = "privacy"    // a topic becomes private
	Keys       Operation = "keys"       // members change their keys
	Kafka      Operation = "kafka"      // the gateway works through signals
	Readers    Operation = "readers"    // a private topic's readers change
	Topics     Operation = "topics"     // sends span two topics, or pass the limits
	Ledgers    Operation = "ledgers"    // ledgers are searched across a deletion and retention
	Pauses     Operation = "pauses"     // clients are frozen
	Loss       Operation = "loss"       // every voter goes back to a copy, so that a recovery gives up events
	Outages    Operation = "outages"    // servers are frozen and killed
	Commands   Operation = "commands"   // produce and consume work through signals
	Kcat       Operation = "kcat"       // librdkafka sends through a long outage
	Siblings   Operation = "siblings"   // two members die, and the others' stores are cut off from their siblings
	Narrow     Operation = "narrow"     // large events pass narrow links
	Backups    Operation = "backups"    // backups are taken and killed
	Restore    Operation = "restore"    // as Loss, but from a backup, and the stores' disks are lost too
	Holders    Operation = "holders"    // limited and revoked readers try their keys on a backup
	Sites      Operation = "sites"      // servers are at four sites for the whole run
	Split      Operation = "split"      // a topic is split
	Results    Operation = "results"    // consume --emit works through signals
	Voters     Operation = "voters"     // voters join and leave
	Closing    Operation = "closing"    // a participant uses compression, own groups and a cut, and votes reject an event and delete the topic
	Slow       Operation = "slow"       // one worker cannot keep up
	Archives   Operation = "archives"   // archivers work through signals
	Buckets    Operation = "buckets"    // a private topic's archive is down, loses steps and is damaged
	Gateway    Operation = "gateway"    // Kafka clients meet splits, a dictionary and a recovery
	Members    Operation = "members"    // members try what they may not, and an eighth voter comes and goes
	Relays     Operation = "relays"     // one of a member's two relays is slow, and then dead
	Rot        Operation = "rot"        // every copy of an event is damaged, and it is voted lost
	Crowding   Operation = "crowding"   // the leader is slow, and then a broker that the quorum needs
	Bursts     Operation = "bursts"     // with full disks, those are tiny and events are large for the whole run
	Spools     Operation = "spools"     // a topic is deleted with its backlog, and a group drains one that has been through a recovery
	Matching   Operation = "matching"   // a group of two topics meets new workers, a split and a recovery
	Medley     Operation = "medley"     // own groups replay several topics, of which one is forgotten, beside a worker that hoards lanes
	Return     Operation = "return"     // a site is cut off and comes back, and for the whole run no liar's WRITE counts
)

var operations = map[Operation]func(*run, context.Context) error{
	Upgrade: (*run).upgrade, Recovery: (*run).loseAndRecover, Retention: (*run).overflow, Revocation: (*run).revoke, Remake: (*run).remake,
	Forgery: (*run).forge, Clocks: (*run).stepClocks, Privacy: (*run).makePrivate, Keys: (*run).changeKeys, Kafka: (*run).useKafka,
	Readers: asErrand(Readers, (*errand).changeReaders), Topics: asErrand(Topics, (*errand).spanTopics),
	Ledgers: asErrand(Ledgers, (*errand).searchLedgers), Commands: asErrand(Commands, (*errand).interruptCommands),
	Pauses: inCalm((*run).pauseClients), Outages: inCalm((*run).weatherOutages), Siblings: inCalm((*run).partSiblings),
	Backups: (*run).keepBackups, Holders: asErrand(Holders, (*errand).revokeHolders), Loss: lossBy((*run).fromCopies), Restore: lossBy((*run).fromBackup),
	Split: asErrand(Split, (*errand).splitTopic), Sites: (*run).awaitHaste,
	Kcat: inCalm(asErrand(Kcat, (*errand).outlastKcat)), Narrow: inCalm(asErrand(Narrow, (*errand).useNarrowLinks)),
	Results: asErrand(Results, (*errand).emitResults), Voters: (*run).changeVoters,
	Closing: asErrand(Closing, (*errand).closeDay), Slow: inCalm(asErrand(Slow, (*errand).slowWorker)),
	Archives: asErrand(Archives, (*errand).keepArchives), Buckets: asErrand(Buckets, (*errand).spoilBuckets),
	Gateway: asErrand(Gateway, (*errand).changeUnderKafka), Members: inCalm(asErrand(Members, (*errand).tryPowers)),
	Relays: inCalm(asErrand(Relays, (*errand).upsetRelays)), Rot: inCalm(asErrand(Rot, (*errand).loseEveryCopy)),
	Spools: asErrand(Spools, (*errand).outgrowSpools), Matching: asErrand(Matching, (*errand).matchTopics),
	Medley:   inCalm(asErrand(Medley, (*errand).playMedley)),
	Crowding: inCalm((*run).crowdBrokers), Return: inCalm((*run).loseSite), Bursts: func(*run, context.Context) error { return nil },
}

// apartFrom has the operations that cannot share a run with some others, since one undoes what the other needs.
var apartFrom = map[Operation][]Operation{
	Loss: {Recovery, Restore}, Restore: {Recovery}, Readers: {Keys, Privacy}, Holders: {Keys, Readers}, Results: {Loss, Restore},
	Closing: {Voters, Privacy}, Archives: {Loss, Restore, Keys, Voters},
	Buckets: {Loss, Restore, Keys, Voters, Archives}, Members: {Voters, Closing}, Relays: {Siblings, Keys}, Rot: {Backups, Restore, Holders},
	Gateway: {Recovery, Loss, Restore, Results, Archives}, Spools: {Loss, Restore, Gateway}, Matching: {Loss, Restore, Gateway, Clocks},
}

// Operations lists them all.
func Operations() []Operation { return slices.Sorted(maps.Keys(operations)) }

// ParseOperations refuses an order that cannot be played.
func ParseOperations(names []string) (list []Operation, _ error) {
	for _, name := range names {
		o := Operation(name)
		switch {
		case operations[o] == nil:
			return nil, fmt.Errorf("%q is none of %v", name, Operations())
		case slices.Contains(list, o):
			return nil, fmt.Errorf("%s is named twice", o)
		}
		for _, other := range apartFrom[o] {
			if slices.Contains(names, string(other)) {
				return nil, fmt.Errorf("%s cannot be in one run with %s", o, other)
			}
		}
		list = append(list, o)
	}
	return list, nil
}

func (c Config) with(o Operation) bool { return slices.Contains(c.Operations, o) }

// operate spreads the operations over the run's duration, and leaves faults some time after the last.
func (r *run) operate(ctx context.Context) error {
	gap := r.Duration / time.Duration(len(r.Operations)+1)
	for _, o := range r.Operations {
		pause(ctx, gap)
		began := now()
		if err := operations[o](r, ctx); err != nil {
			return fmt.Errorf("%s: %w", o, err)
		}
		r.note(Entry{Kind: Operated, Began: began, Note: string(o)})
	}
	pause(ctx, gap)
	return nil
}

// tallylog runs one command in a process of its own. Its output goes to the admin's log.
func (r *run) tallylog(args ...string) error {
	n := node{part: part{Dir: r.Dir, Role: admin, Args: args}, command: r.Command}
	if err := n.start(); err != nil {
		return err
	}
	return n.process.Wait()
}

func runCommand(args []string) {
	os.Args = append([]string{"tallylog"}, args...)
	os.Exit(cli.Main())
}

func (r *run) command(args ...string) step {
	return func(context.Context) error { return r.tallylog(args...) }
}

// persist repeats a command until it succeeds.
func persist(run func(...string) error, args ...string) step {
	return func(ctx context.Context) error {
		return await(ctx, fmt.Sprint(args, " to succeed"), func(context.Context) bool { return run(args...) == nil })
	}
}

// govern runs a command with the approvals of every member.
func (r *run) govern(args ...string) error {
	return r.tallylog(append(args, "--profile", clusterDir(r.Dir).Profile(), "--timeout", (2 * longestFault).String())...)
}

// proposer returns a function that tries a command which proposes. A try that runs out of time can leave
// its proposal open, and a member may have only a few, so the next withdraws it.
func (r *run) proposer(args ...string) func(context.Context) error {
	note, tried := fmt.Sprint("audit ", now()), false
	return func(ctx context.Context) error {
		if tried {
			r.withdraw(ctx, note)
		}
		tried = true
		return r.govern(slices.Concat(args, []string{"--note", note})...)
	}
}

// withdraw takes back the proposals with a note that lack approvals. What it misses is left for its next call.
func (r *run) withdraw(ctx context.Context, note string) {
	open, _ := r.client.Admin().Proposals(ctx)
	for _, p := range open {
		if p.Note == note && len(p.Approvers) < p.Needed {
			_ = r.govern("proposal", "withdraw", p.ID)
		}
	}
}

// configure repeats a command until the configuration is as wanted, since a fault can leave its outcome unknown.
func (r *run) configure(ctx context.Context, wanted func(*tallylog.ClusterInfo) bool, args ...string) error {
	propose := r.proposer(args...)
	return await(ctx, fmt.Sprint(args, " to take force"), func(ctx context.Context) bool {
		info, err := r.client.DescribeCluster(ctx)
		return err == nil && (wanted(info) || propose(ctx) == nil)
	})
}

func (r *run) proposal(wanted func(*tallylog.ClusterInfo) bool, args ...string) step {
	return func(ctx context.Context) error { return r.configure(ctx, wanted, args...) }
}

// createTopic makes one lane, open to all, unless the flags say otherwise.
func (r *run) createTopic(ctx context.Context, name string, flags ...string) error {
	for flag, value := range map[string]string{"--lanes": "1", "--readers": "*"} {
		if !slices.Contains(flags, flag) {
			flags = append(flags, flag, value)
		}
	}
	return r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return topicOf(c, name) != nil }, append([]string{"topic", "create", name, "--writers", "*"}, flags...)...)
}

// topicOf returns nil if there is none of the name.
func topicOf(c *tallylog.ClusterInfo, name string) *tallylog.TopicConfig {
	if i := slices.IndexFunc(c.Topics, func(t tallylog.TopicConfig) bool { return t.Name == name }); i >= 0 {
		return &c.Topics[i]
	}
	return nil
}

func hasGroup(c *tallylog.ClusterInfo, name string) bool {
	return slices.ContainsFunc(c.Groups, func(g tallylog.GroupConfig) bool { return g.Name == name })
}

func (r *run) createGroup(ctx context.Context, name, topic string) error {
	return r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return hasGroup(c, name) }, "group", "create", name, "--topic", topic, "--members", r.insiders())
}

// obtain asks until it has an answer.
func obtain[T any](ctx context.Context, what string, ask func(context.Context) (T, error)) (answer T, _ error) {
	var unanswered error
	if err := await(ctx, what, func(ctx context.Context) bool {
		answer, unanswered = ask(ctx)
		return unanswered == nil
	}); err != nil {
		return answer, fmt.Errorf("%w: %w", err, unanswered)
	}
	return answer, nil
}

// gather is obtain for a list.
func gather[Q, T any](ctx context.Context, list func(context.Context, Q) iter.Seq2[T, error], question Q) ([]T, error) {
	return obtain(ctx, fmt.Sprintf("the answer to %+v", question), func(ctx context.Context) ([]T, error) { return collect(list(ctx, question)) })
}

// describe is obtain for a topic or a group.
func describe[T any](ctx context.Context, ask func(context.Context, string) (T, error), name string) (T, error) {
	return obtain(ctx, name+" to be described", func(ctx context.Context) (T, error) { return ask(ctx, name) })
}

func prove(ctx context.Context, client *tallylog.Client, topic string, lane int, offset uint64) ([]byte, error) {
	return obtain(ctx, "a proof from "+topic, func(ctx context.Context) ([]byte, error) { return client.Prove(ctx, topic, lane, offset) })
}

// reached reports whether a group, which may be nil, has committed all that its topic had at some description.
func reached(group, then *tallylog.GroupInfo) bool {
	return group != nil && !slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed < then.In(l.Topic).Lanes[l.Lane].End })
}
