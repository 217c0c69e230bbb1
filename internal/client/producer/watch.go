package producer

import (
	"cmp"
	"maps"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	minPatience, maxPatience = 100 * time.Millisecond, 5 * time.Second
	// lastPatience is how far maxPatience grows while one relay after another fails.
	lastPatience = 5 * time.Minute
	// The worst wait fades over worstFades, however many results come meanwhile, and over at least 64 of them.
	worstFades         = time.Second
	minGrace, maxGrace = 50 * time.Millisecond, time.Second
	// A dial and its first result wait for a processor about so often. Leaving would only add a handshake to that queue.
	starvedTurns = 8
	// A relay's sibling costs one handshake where the voters cost many, so a crowd turns to it so much sooner.
	siblingSooner = 8
	// briefSending is how long another member's relay may take over a batch, unless the producer's own link is known to be slow.
	briefSending = 500 * time.Millisecond
	rationedFor  = 30 * time.Second
	// easyQueueing is what a batch may wait beyond its least time with no machine full.
	easyQueueing = 20 * time.Millisecond
)

// watch tells a bad relay from a stalled or full cluster. When a relay has been silent for
// longer than its batches usually take, the watch asks the brokers about it. They answer once
// the relay cannot be waiting for them. Only if it is silent still is it left. So a stall of any
// length costs one unordered call to each broker, and causes no resending.
type watch struct {
	p       *Producer
	route   *route
	alarm   *loop.Alarm
	typical measure.Average[time.Duration] // from sending a batch to its result
	lag     measure.Average[time.Duration] // the same, with the time that a guest waits for credit
	least   time.Duration                  // of those times
	worst   time.Duration                  // of those times, of late
	heard   time.Time                      // when the relay last answered, or was dialled
	came    time.Time                      // to this relay, which answers for no earlier wait
	starved time.Duration                  // how late its own alarm has rung, of late
	allowed time.Duration                  // the silence that the relay has asked for

	// longest bounds the patience. It doubles once f+1 relays have been left for silence, since f may be liars.
	longest time.Duration
	left    int
	// An honest relay was among those, so a participant may be waiting for its allowance.
	rationedUntil time.Time
	// The oldest batch has been the relay's to answer since began. taken is what
	// the relay had taken at the last look, if that was not yet all of the batch.
	began   time.Time
	taken   uint64
	sending bool
	slowAt  map[wire.MemberID]time.Time // when a relay of each member last took over briefSending

	asked   time.Time
	resumed time.Time // when they last answered after a stall
	rejoins time.Time // by when a relay that was cut off with it should have a result, until one comes
	cancel  func()    // nil unless the brokers owe an answer
	// By their last answer, a result should take expected, and a relay that was silent
	// when they were asked must have spoken by due. Both are zero for a new relay.
	expected time.Duration
	due      time.Time
}

func newWatch(r *route) *watch {
	w := &watch{p: r.p, route: r, longest: maxPatience, slowAt: map[wire.MemberID]time.Time{}}
	w.alarm = loop.NewAlarm(r.p.loop, func() {
		w.starved = max(r.p.loop.Now().Sub(w.alarm.Due()), w.starved/2)
		w.check()
	})
	return w
}

// restart gives a new relay its full time.
func (w *watch) restart() {
	w.heard, w.allowed, w.expected, w.due = w.p.loop.Now(), 0, 0, time.Time{}
	w.came, w.began, w.taken, w.sending, w.lag.Mean = w.heard, w.heard, 0, false, 0
	w.arm()
}

func (w *watch) close() {
	w.alarm.Stop()
	if w.cancel != nil {
		w.cancel()
	}
}

func (w *watch) answered(b *Batch) {
	w.heard = w.p.loop.Now()
	faded := w.worst.Seconds() * min(w.heard.Sub(w.began).Seconds()/worstFades.Seconds(), 1.0/64)
	took := w.heard.Sub(b.sentAt)
	w.least = min(cmp.Or(w.least, took), took)
	w.longest, w.left = min(max(2*took, maxPatience), w.longest), 0
	w.began, w.sending, w.rejoins = w.heard, false, time.Time{}
	// One stall must not make the relay look slow after it.
	w.typical.Add(min(took, w.heard.Sub(w.came), 2*w.typical.Mean+minPatience), 8)
	w.worst = max(w.worst-time.Duration(faded*float64(time.Second)), min(w.unexplained(b.sentAt), maxGrace))
	// A hostile relay could slow it unseen, by granting little. But it does not answer for a backlog that it takes faster than the producer's own did.
	if w.route.guest() && !w.route.overflow.gains(w.heard) {
		took += b.creditWait(max(w.p.pace, w.route.beat.every))
	}
	w.lag.Add(min(took, w.heard.Sub(w.came), 2*w.lag.Mean+minPatience), 8)
	w.alarm.Within(w.patience()) // which may have shrunk
}

// unexplained returns the part of a batch's wait that was at this relay, and not for the brokers.
// An outage must not teach the producer to bear with a relay that freezes afterwards.
func (w *watch) unexplained(sent time.Time) time.Duration {
	if w.stalled() {
		return 0
	}
	return min(w.heard.Sub(sent), w.heard.Sub(w.came), w.heard.Sub(w.resumed))
}

func (w *watch) patience() time.Duration {
	return min(max(2*w.typical.Mean, w.allowed, minPatience, starvedTurns*w.starved), w.longest) + w.ration()
}

// ration is how long a participant's allowance takes to pay for such a batch of each of its producers, if it seems
// to be spent. To move sooner would only spend it on repeats.
func (w *watch) ration() time.Duration {
	c := w.p.cfg.Client
	own := c.Trust.Cluster().Allowance(c.Credential.Member)
	if own == nil || len(w.p.inFlight) == 0 || !w.p.loop.Now().Before(w.rationedUntil) {
		return 0
	}
	seconds := float64(len(w.p.inFlight[0].sealed.Bytes)) * float64(own.Producers) / float64(own.Bytes)
	return time.Duration(min(seconds, rationedFor.Seconds()) * float64(time.Second))
}

// noteSending takes it for an answer that more of the oldest batch has reached the relay. Another
// member's relay could read ever so slowly, so it gains little by that unless the link is narrow, and then the longest patience at most.
func (w *watch) noteSending(now time.Time) {
	taken, all := w.route.takenOfOldest()
	if taken > w.taken && (!all || w.sending) {
		took := min(now.Sub(w.began), now.Sub(w.p.inFlight[0].sentAt))
		if took >= briefSending {
			w.slowAt[wire.MemberID(w.route.current.Member)] = now
		}
		if !w.route.guest() || took < briefSending || took < w.longest && w.narrow(now) {
			w.heard = now
		}
	}
	w.taken, w.sending = taken, !all
}

// narrow reports whether an honest relay has lately been slow to take a batch, so that the producer's own link is the likely cause.
func (w *watch) narrow(now time.Time) bool {
	c := w.p.cfg.Client
	maps.DeleteFunc(w.slowAt, func(_ wire.MemberID, at time.Time) bool { return now.Sub(at) > lastPatience })
	_, atOwn := w.slowAt[c.Credential.Member]
	return atOwn || len(w.slowAt) >= c.Trust.Cluster().Witnesses()
}

// allow takes word from the member's own relay, the only one that may ask for time. It speaks
// seldom when it has thousands of producers, who would otherwise all ask the brokers at once.
func (w *watch) allow(every time.Duration, wait bool) {
	// On a starved machine some results take many times the usual, through no fault of the relay.
	w.allowed = 3 * max(every, w.worst)
	if wait {
		w.heard = w.p.loop.Now()
	}
}

// overdue is how far the oldest batch has waited past twice the usual time. Less
// means nothing, since a relay sends several results together.
func (w *watch) overdue() time.Duration {
	if len(w.p.inFlight) == 0 {
		return 0
	}
	return w.p.loop.Now().Sub(w.p.inFlight[0].sentAt) - 2*w.typical.Mean
}

// restraint is the time to leave between small batches while results are overdue. In an outage it outgrows
// the wait itself, since brokers must check every batch that was signed meanwhile just as they recover.
func (w *watch) restraint() time.Duration {
	return w.overdue()/2 + 2*max(w.overdue()-maxGrace, 0)
}

// queueing is the time that one of a crowd leaves between small batches: as long as they lately wait in queues. Whichever
// machine is full, it then gets fewer and larger ones, and no server sees the queues in sockets or at the producer.
func (w *watch) queueing() time.Duration {
	if w.route.turn == 0 {
		return 0
	}
	return min(w.typical.Mean-w.least-easyQueueing, maxGrace)
}

// slow reports whether results take far longer than the brokers' own delay explains.
func (w *watch) slow() bool { return w.expected > 0 && w.lag.Mean > 4*w.expected+minGrace+w.ration() }

// stalled reports whether the brokers are waiting for a block, or are out of reach.
func (w *watch) stalled() bool { return w.cancel != nil && w.p.loop.Now().Sub(w.asked) > minPatience }

// recovering reports whether they are stalled, or the relay has yet to get over an outage.
func (w *watch) recovering() bool { return w.stalled() || w.p.loop.Now().Before(w.rejoins) }

// judging reports whether the relay is being given its last chance to speak.
func (w *watch) judging() bool { return w.heard.Before(w.asked) && w.p.loop.Now().Before(w.due) }

func (w *watch) arm() {
	if !w.alarm.IsSet() {
		w.check()
	}
}

func (w *watch) silence(now time.Time) time.Duration {
	return min(now.Sub(w.p.inFlight[0].sentAt), now.Sub(w.heard))
}

func (w *watch) check() {
	if len(w.p.inFlight) == 0 || w.route.current == nil {
		return
	}
	now := w.p.loop.Now()
	if w.silence(now) >= w.patience() {
		w.noteSending(now)
	}
	switch silence := w.silence(now); {
	case silence < w.patience():
		w.alarm.Within(w.patience() - silence)
	case w.p.Informed() && w.route.line.unproved == nil && now.Sub(w.p.inFlight[0].sentAt) < w.route.turn:
		// A crowd that dialled every voter whenever it ran late would never catch up.
		if silence > w.route.turn/siblingSooner {
			w.route.trySibling(onlyOneSilent)
		}
		w.alarm.Within(w.patience())
	case w.due.IsZero() || silence < now.Sub(w.asked):
		w.ask()
	case now.Before(w.due):
		w.alarm.Within(w.due.Sub(now))
	default:
		// If no relay can answer, as when disks are full, each is given longer than the last.
		w.typical.Mean = w.patience()
		if w.left++; w.left >= w.p.cfg.Client.Trust.Cluster().Witnesses() {
			if w.rationedUntil = now.Add(rationedFor); now.Sub(w.began) >= w.longest {
				w.longest, w.left = min(2*w.longest, lastPatience), 0
			}
		}
		if w.sending && w.route.conn != nil {
			w.route.conn.Abandon() // the rest of the batch would make the next relay look slow
		}
		w.route.noteLeaving(silent)
		w.route.leave()
	}
}

// ask asks the brokers about the relay, unless they still owe an answer.
func (w *watch) ask() {
	if w.cancel != nil {
		return
	}
	about, attempt := w.route.current, w.route.attempt
	w.asked, w.due = w.p.loop.Now(), time.Time{}
	w.cancel = w.p.cfg.Client.AskOfRelay(about, func(news client.RelayNews) {
		if w.stalled() {
			w.resumed = w.p.loop.Now()
		}
		if now := w.p.loop.Now(); now.Sub(w.asked) > 2*maxGrace { // liars can put off the answer by only half that
			w.rejoins = now.Add(transport.ConnectTimeout + maxGrace)
		}
		w.cancel = nil
		if now := w.p.loop.Now(); attempt == w.route.attempt {
			// The batch may have missed the block that brought the answer.
			w.expected = now.Sub(w.asked) + min(news.Delay, maxPatience)
			w.due = now.Add(min(max(2*w.expected, minGrace), maxGrace))
			if !w.route.guest() && w.rejoins.After(w.due) {
				w.due = w.rejoins
			}
		}
		w.route.reconsider(news)
		w.check()
	})
}
