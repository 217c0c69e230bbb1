package producer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/stall"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

const (
	minRedial, maxRedial = 5 * time.Millisecond, 250 * time.Millisecond
	// lastTurn is the longest that a relay can have a producer wait before it turns to the brokers.
	lastTurn = 10 * time.Second
)

// route is a producer's connection to the relay that it uses now.
type route struct {
	p       *Producer
	relays  *relays
	watch   *watch
	current *wire.StreamInfo
	line    *line
	conn    transport.Conn // of that, once it is up
	// The relay has been sent the first so many batches in flight, of so many bytes, and grants so many.
	sent, bytes, grant int
	// The connection had taken base bytes when it opened, and has been sent total since.
	base, total uint64
	// asked is the pace that the relay last asked for.
	asked time.Duration
	beat  beat
	// hashes says that the relay wants each batch's.
	hashes bool
	// attempt counts connections, so that an old one's callbacks do nothing.
	attempt  int
	redial   time.Duration
	scout    scout
	overflow overflow
	slowness stall.Slowness // as the relay last said
	// slowUntil is how long it stays at a relay that says that it is slow, and zero at any other.
	slowUntil time.Time
	stayed    int            // chances to leave a slow relay that it has passed
	stage     identity.Stage // of the configuration, as the relay last said
	turn      time.Duration  // how long it asked the producer to wait before that turns to the brokers
	catchUp   *loop.Alarm
	moved     time.Time // to a scout's relay
	reviews   loop.Timer
	reviewed  time.Time // when a review last asked the brokers
}

func newRoute(p *Producer, relays *relays) *route {
	r := &route{p: p, relays: relays, reviewed: p.loop.Now()}
	r.watch, r.catchUp = newWatch(r), loop.NewAlarm(p.loop, p.cfg.Client.Connect)
	r.reviews = loop.Every(p.loop, reviewEvery, r.review)
	r.dial(r.relays.choose())
	return r
}

// line is one attempt to connect to a relay.
type line struct {
	to   *wire.StreamInfo
	conn transport.Conn // nil until it is up
	// excused is set if its own member's relay hung up after an outage, as one must that has missed results. The backlog belongs there.
	excused bool
	// unproved is the configuration that lacked the keys for a result, when the relay had a later one.
	unproved *identity.Cluster
}

// connect dials a relay. Its callbacks do nothing unless it is the line in use, or the scout's.
func (r *route) connect(to *wire.StreamInfo) *line {
	l := &line{to: to}
	trouble := func(err error) {
		switch l {
		case r.line:
			if errors.Is(err, errHeldBack) && r.canAwaitRoom() {
				r.awaitRoom()
				return
			}
			r.noteLeaving(connectionFailed, "error", err)
			l.excused = l.conn != nil && !r.guest() && r.watch.recovering()
			r.leave()
		case r.scout.line:
			r.reject()
		}
	}
	target := transport.Target{Member: wire.MemberID(to.Member), Address: to.Address}
	r.p.cfg.Client.Network.Dial(r.p.loop, channel.Produce, target, func(c transport.Conn) transport.Handler {
		switch l.conn = c; l {
		case r.line:
			r.opened()
		case r.scout.line:
		default:
			c.Close()
			return transport.Handler{}
		}
		return transport.Handler{Closed: trouble, Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
			arrived := r.p.loop.Now()
			cluster := r.p.cfg.Client.Trust.Cluster()
			results, provenAt, err := openResults(cluster, m)
			if err != nil && stageOf(m).Compare(cluster.Stage()) > 0 {
				return func() { // it counts as silence
					l.unproved = cluster
					r.p.cfg.Client.Connect()
				}, nil
			}
			return func() {
				if l == r.scout.line {
					r.greeted(m)
				} else if err := r.heard(l, m, arrived, results, provenAt); err != nil {
					trouble(err)
				}
			}, err
		})}
	}, trouble)
	return l
}

func (r *route) dial(to *wire.StreamInfo) {
	if to == nil {
		r.watch.restart()
		r.leave()
	} else {
		r.use(r.connect(to))
	}
}

func (r *route) use(l *line) {
	r.hangUp()
	r.line, r.current, r.slowness, r.slowUntil = l, l.to, 0, time.Time{}
	r.sent, r.bytes, r.grant, r.beat, r.hashes = 0, 0, fullBytes, beat{rested: true}, false
	r.watch.restart()
	r.overflow.arrive(r.p.loop.Now(), r.guest())
}

func (r *route) opened() {
	r.conn, r.base, r.total = r.line.conn, r.line.conn.Taken(), 0
	r.send()
	r.p.flow()
}

// heard takes a relay's message. An error means that the relay is at fault.
func (r *route) heard(from *line, m *wire.ToProducer, arrived time.Time, results []*wire.BatchResult, provenAt int64) error {
	if r.obey(m, arrived); len(results) > 0 {
		r.p.cfg.Client.ProvenTime.Store(provenAt)
	}
	for _, result := range results {
		if err := r.p.settle(result); err != nil {
			return err
		}
	}
	if from == r.line { // a result may have ended the session
		if r.goOn(m.MoveTo, sentOn); m.Overflow && (r.overflow.atHome > 0 || r.home()) {
			r.seekRoom()
		}
		r.noteSlowness(stall.Slowness(m.Slowness))
		r.moveIfReady()
	}
	r.send()
	r.p.flow()
	return nil
}

func (r *route) obey(m *wire.ToProducer, arrived time.Time) {
	r.asked = min(max(time.Duration(m.Pace), 0), lastPatience) // one that owes a result is left by then
	if r.p.pace = min(r.asked, credit.SlowestPace); r.guest() {
		r.p.pace = min(r.p.pace, maxPace)
	}
	r.beat.follow(m, arrived, r.p.pace)
	r.noteStage(m)
	r.hashes = m.WantsHashes
	r.p.loop.Measures().Show(PaceGauge, r.p.pace.Seconds())
	r.grant = int(min(max(cmp.Or(m.Grant, maxBuffered), 1), maxBuffered))
	if !r.guest() {
		r.watch.allow(max(r.p.pace, min(time.Duration(m.Wait), maxPatience)), m.Result == nil)
	}
}

func stageOf(m *wire.ToProducer) identity.Stage {
	return identity.Stage{Serial: m.Era, Version: m.Version}
}

// noteStage has the client dial the brokers if the relay does not speak for them, or has news of them.
func (r *route) noteStage(m *wire.ToProducer) {
	r.stage, r.turn = stageOf(m), min(max(time.Duration(m.Turn), 0), lastTurn)
	if !r.home() || m.Version == 0 {
		r.p.cfg.Client.Connect()
	} else if r.stage != r.p.cfg.Client.Trust.Cluster().Stage() {
		r.catchUp.Within(r.turn)
	}
}

// Informed reports whether a relay of the producer's own member will tell it of any change of the configuration.
func (p *Producer) Informed() bool {
	r := p.route
	return r.conn != nil && r.home() && r.stage == p.cfg.Client.Trust.Cluster().Stage()
}

func (r *route) hangUp() {
	r.attempt++
	r.line.close()
	r.line, r.conn = nil, nil
	r.recall()
}

// close may be called on nil.
func (l *line) close() {
	if l != nil && l.conn != nil {
		l.conn.Close()
	}
}

// leave gives up on the relay, and sends all that is in flight through another.
func (r *route) leave() {
	// One of a crowd first tries the relay's sibling, which spares the voters.
	crowded := r.turn > 0 && r.home() && r.line.unproved == nil && !r.line.excused
	if l := r.line; crowded {
		r.relays.blameSlow(r.current)
	} else if l == nil || !l.excused && (l.unproved == nil || l.unproved.Stage() == r.p.cfg.Client.Trust.Cluster().Stage()) {
		r.relays.blame(r.current)
	}
	r.hangUp()
	if r.current, r.turn = nil, 0; !crowded {
		r.watch.ask() // a new relay may be the cure
	}
	attempt := r.attempt
	r.p.loop.After(r.redial, func() {
		if attempt == r.attempt {
			r.dial(r.relays.choose())
			r.p.flow()
		}
	})
	r.redial = loop.Backoff(r.redial, minRedial, maxRedial)
}

// send gives the relay the batches in flight that it lacks, as far as its grant allows.
func (r *route) send() {
	for ; r.conn != nil && r.sent < len(r.p.inFlight) && r.bytes < r.grant && !r.p.awaitsRenewal(); r.sent++ {
		b, head := r.p.inFlight[r.sent].sealed, r.beat.head()
		if r.hashes {
			head = slices.Concat(head, b.Hash[:])
		}
		r.conn.Send(head, b.Bytes)
		r.bytes, r.total = r.bytes+len(b.Bytes), r.total+uint64(len(b.Bytes))
	}
	r.watch.arm()
}

// takenOfOldest returns how many bytes the relay has taken, and whether those hold all of the oldest batch.
func (r *route) takenOfOldest() (taken uint64, all bool) {
	if r.conn == nil || r.sent == 0 {
		return 0, true
	}
	taken = max(r.conn.Taken(), r.base) - r.base
	return taken, taken >= r.total-uint64(r.bytes-len(r.p.inFlight[0].sealed.Bytes))
}

// hasCredit reports whether a new batch could go at once, or be the first on a connection that is being made.
func (r *route) hasCredit() bool { return r.sent == len(r.p.inFlight) && r.bytes < r.grant }

func (r *route) answered(b *Batch) {
	if r.redial = 0; r.sent > 0 { // a relay may have the result of a batch that it was not sent
		r.sent, r.bytes = r.sent-1, r.bytes-len(b.sealed.Bytes)
	}
	r.overflow.count(len(b.sealed.Bytes), r.p.loop.Now().Sub(b.added.Since), r.p.loop.Now())
	r.watch.answered(b)
	r.beat.answered(len(r.p.inFlight) > 0 || !r.p.buffer.empty())
}

func (r *route) guest() bool {
	return r.current == nil || wire.MemberID(r.current.Member) != r.p.cfg.Client.Credential.Member
}

// pace returns the time to leave between small batches. Another member's relay gets all that it asks for
// only while it owes a result, which it could withhold anyway. More batches would just lengthen its queue.
func (r *route) pace() time.Duration {
	if r.guest() && len(r.p.inFlight) > 0 {
		return r.beat.gap(r.p.lastSealed, r.asked)
	}
	return r.beat.gap(r.p.lastSealed, r.p.pace)
}

func (r *route) close() {
	r.hangUp()
	r.current = nil
	r.p.cfg.Client.Connect()
	r.catchUp.Stop()
	r.reviews.Stop()
	r.watch.close()
}

// PaceGauge is the pace that one of a client's producers was last told.
var PaceGauge = &measure.Gauge{Name: "producer_pace_seconds", Help: "The time to leave between batches."}

// InFlight is the window of batches that have no result yet.
var InFlight = measure.Resource{Kind: measure.Window, Name: "in_flight"}

// reason says why a producer left a relay.
type reason string

const (
	connectionFailed reason = "the connection failed, or the relay broke the protocol"
	silent           reason = "the relay was silent while the cluster answered"
	onlyOneSilent    reason = "the relay was silent while another of its member's answered"
	slowRelay        reason = "the relay was slow"
	sentOn           reason = "the relay sent it to a quicker or less busy one"
	fullRelay        reason = "the relay's link was full, and another had room"
	betterRelay      reason = "a relay that it prefers is available"
)

// noteLeaving logs why the relay in use is given up, if there is one.
func (r *route) noteLeaving(why reason, details ...any) {
	r.noteLeavingOf(r.current, why, details...)
}

func (r *route) noteLeavingOf(relay *wire.StreamInfo, why reason, details ...any) {
	if relay != nil {
		details = append(details, "relay", relay.Address, "producer", r.p.cfg.Name, "unanswered", len(r.p.inFlight))
		r.p.loop.Measures().Changed(r.p.loop.Now(), measure.LeftRelay, string(why), details...)
	}
}

var errUnlinked = errors.New("the relay sent a result that its proof does not cover")

// openResults returns a message's results, oldest first, and the time of the last one's block. Brokers signed for that,
// and each proves the one before it.
func openResults(c *identity.Cluster, m *wire.ToProducer) ([]*wire.BatchResult, int64, error) {
	if m.Result == nil {
		return nil, 0, nil
	}
	later := new(wire.BatchResult)
	root, err := c.OpenProven(proof.KindBatchResult, m.Result, later)
	if err != nil {
		return nil, 0, err
	}
	results := []*wire.BatchResult{later}
	for _, leaf := range slices.Backward(m.Earlier) {
		if !batch.Follows(later, leaf) {
			return nil, 0, errUnlinked
		}
		later = new(wire.BatchResult)
		if err := wire.Decode(leaf, later); err != nil {
			return nil, 0, err
		}
		results = append(results, later)
	}
	slices.Reverse(results)
	return results, root.Time, nil
}
