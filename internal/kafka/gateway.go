// Package kafka is a gateway that speaks Kafka's protocol to one member's programs, and
// uses the public client toward the cluster. To a Kafka client it is a cluster of one
// broker. Each family of requests has a file.
//
// Whoever is let in acts as the member, so callers get the listener from Listen.
//
// # Answers to producers
//
// An idempotent producer's batch that is not its next gets one of these:
//
//   - The offset of one of the last five, if it has that one's sequences, keys, values, headers and timestamps,
//     and its client is not one that may be KafkaJS.
//   - NOT_ENOUGH_REPLICAS, which clients retry, if it follows one that must be retried, or is KafkaJS's
//     first with a stored one's sequence and other records.
//   - OUT_OF_ORDER_SEQUENCE_NUMBER, if it has used sequences otherwise, or leaves a gap.
//   - INVALID_PRODUCER_EPOCH, if it is of an earlier epoch.
//   - UNKNOWN_SERVER_ERROR, if it may repeat a stored record in one of the ways that docs/kafka.md lists. Any other
//     that opens an epoch is stored, as is that of an unknown producer.
//
// After a split, the first batch in a new partition gets NOT_ENOUGH_REPLICAS while the client seems to have older ones
// queued, for at most 30 s after the last. Of a private topic's producer, brokers see the sequences, a slow hash of its
// id, and eight bytes of each batch's digest under a key from that id.
//
// A batch with acks=0 may have 16 MiB decompressed, and may be stored in parts. Without TLS, such a client must wait
// for some answer before it closes its socket.
//
// # Limits
//
// A produce request may have 100 MiB, or 256 MiB decompressed, counting 96 bytes for each record and header. A fetch's
// answer has about 4 MiB. Backlogs are read outside groups in 128 lanes at once, of which one connection counts for at
// most 32, and further readers take turns of 2 s.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	maxConnections = 4096
	// maxRequestMemory bounds the bytes of all produce requests that are being read, and again of those that await their answers.
	maxRequestMemory = 512 << 20
	// maxDecoding bounds the requests that are being decoded, which takes many times their size.
	maxDecoding = 16
	acceptPause = 100 * time.Millisecond
)

// Config is what a gateway needs.
type Config struct {
	Clients *pool.Pool
	// Users makes every client sign in as one of them, unless it is nil. Clients then only tells whether the gateway is ready.
	Users map[string]User
	// AfterRecovery is the id of the last recovery that the operator has dealt with, or is empty.
	// While the cluster's last is any other, all producing, fetching and joining is refused.
	AfterRecovery string
	// Advertise is the HOST:PORT that clients are told to dial. If it is empty, each
	// is told the one that it reached.
	Advertise string
	// AnyLane accepts a keyed record in another lane than its key's, and so admits producers with another
	// partitioner (gain not measured). It is off, since a key in two lanes has no order. Turn it on only if
	// that order does not matter. See journal/decisions/switches.md.
	AnyLane bool
	// Partitions hides some topics' splits from clients, so that no producer has a key's records queued in two partitions.
	// It is off, since those topics cannot then be read here. Turn it on for idempotent producers that must not
	// pause as they learn of a split. Any other is refused the keys that have moved. See journal/decisions/splits.md.
	Partitions    map[string]int
	UnknownGroups UnknownGroups
	// Timeout bounds each wait for the cluster, and that for the last answers at a stop.
	Timeout time.Duration
	Log     *slog.Logger
}

// Gateway serves Kafka clients under one profile. It passes a connection that signs in to its user's Gateway.
type Gateway struct {
	Config
	*shared
	onlyWorks bool // its certificate has the role worker, and not reader
	catalog   *catalog
	appender  *appender.Appender
	consumers *consumer.Registry
	senders   senders
	refused   refusedConsumers
	starts    *lru.Cache[callerLane, uint64]   // the offsets that callers have last looked up, other than ends
	untold    *lru.Cache[consumer.Key, reason] // why their joins were refused
}

// shared is what the Gateways of one listener have in common.
type shared struct {
	asUser     map[string]*Gateway // the one from New has no name
	advertised address
	started    time.Time
	metrics    metrics
	lobby      transport.Lobby
	backlogs   *backlogRoom
	readAhead  tallylog.HolderMemory // of all consumers
	accepted   atomic.Uint64         // connections
	voted      sync.Map              // for the catalogs

	requestMemory, heldMemory        *budget
	connections, producing, decoding *semaphore.Weighted
	warnings                         *rate.Limiter
}

func (s *shared) add(user string, config Config) *Gateway {
	g := &Gateway{Config: config, shared: s, catalog: newCatalog(config, &s.voted), consumers: consumer.NewRegistry(config.Clients, &s.readAhead)}
	g.starts, _ = lru.New[callerLane, uint64](maxStarts) // it fails only for no size
	g.untold, _ = lru.New[consumer.Key, reason](maxUntold)
	g.senders.last = map[int64]sender{}
	g.appender = appender.New(config.Clients, g.catalog.accepted)
	roles := blocking.Of(config.Clients.Any()).Core.Credential.Peer.Roles
	g.onlyWorks = roles.Has(identity.Worker) && !roles.Has(identity.Reader)
	s.asUser[user] = g
	return g
}

// New checks a configuration. It does not need the cluster to be up.
func New(config Config) (*Gateway, error) {
	s := &shared{
		asUser: map[string]*Gateway{}, lobby: transport.NewLobby(), backlogs: newBacklogRoom(), started: time.Now(),
		connections: semaphore.NewWeighted(maxConnections), requestMemory: newBudget(maxRequestMemory), heldMemory: newBudget(maxRequestMemory),
		producing: semaphore.NewWeighted(maxDecoding), decoding: semaphore.NewWeighted(maxDecoding),
		warnings: rate.NewLimiter(1, 10),
	}
	g := s.add("", config)
	for name, user := range g.Users {
		config.Clients, config.Users = user.Clients, nil
		s.add(name, config)
	}
	s.metrics = newMetrics(func() (consumers int) {
		for _, g := range s.asUser {
			consumers += len(g.consumers.All())
		}
		return consumers
	})
	for name, partitions := range config.Partitions {
		if partitions < 1 {
			return nil, fmt.Errorf("topic %.80q must show at least 1 partition, not %d", name, partitions)
		}
	}
	if config.Advertise != "" {
		var err error
		if g.advertised, err = parseAddress(config.Advertise); err != nil {
			return nil, fmt.Errorf("the address to advertise: %w", err)
		}
	}
	return g, nil
}

// Serve answers clients until ctx ends. It then closes the listener, answers the batches
// that it has read, hands its consumers' lanes over and returns. A Gateway serves once.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) {
	var upkeep, connections sync.WaitGroup
	g.catalog.info.latest(time.Now()) // so that the log tells of a recovery before any client comes

	ctx, cancel := context.WithCancel(ctx)
	upkeep.Go(func() { // Accept may fail before Close has freed the port
		<-ctx.Done()
		_ = listener.Close()
	})
	finishing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	g.accept(listener, func(socket net.Conn) { connections.Go(func() { g.serve(finishing, ctx, socket) }) })
	cancel()
	defer time.AfterFunc(g.Timeout, giveUp).Stop()
	connections.Wait()

	for _, g := range g.asUser {
		upkeep.Go(g.appender.Close)
		upkeep.Go(g.consumers.Close)
	}
	upkeep.Wait()
}

func (g *Gateway) accept(listener net.Listener, serve func(net.Conn)) {
	for {
		socket, err := listener.Accept()
		if err == nil {
			resetAtClose(socket, true)
		}
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			g.warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		case transport.CrowdsOutFiles(socket):
			g.warn("refused a connection: raise the limit on open files")
			_ = socket.Close()
		default:
			serve(socket)
		}
	}
}

// warn logs what a client may not show, since most of Kafka's errors are only a number.
func (g *Gateway) warn(message string, args ...any) {
	if g.warnings.Allow() {
		g.Log.Warn(message, args...)
	}
}
