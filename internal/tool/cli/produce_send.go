package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

const (
	// Lines that have already arrived go in one send, until it has this many or this size.
	sendLines = 512
	sendBytes = 128 << 10
	// maxSends is how many may wait for their acknowledgement.
	maxSends = 256
)

// production is one run of produce. One goroutine reads and sends, and another waits.
type production struct {
	produceFlags
	timeout  time.Duration
	topic    tallylog.TopicConfig
	client   *tallylog.Client
	producer *tallylog.Producer
	input    *lineio.Reader
	// sum covers the lines taken so far. It is nil unless the run can be resumed.
	sum hash.Hash
	// Brokers see cursors, and could try guesses against the sum. So once it covers a private
	// topic's line, it is masked with the first of cursorKeys.
	masked     bool
	cursorKeys [][]byte
	// sending is held from a send until it is queued, so that none is overlooked.
	sending sync.Mutex
}

// send is some lines on their way, or why nothing follows.
type send struct {
	lines   []uint64
	pending tallylog.Pending
	err     error
}

func (p *production) open(ctx context.Context, topic string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	if _, p.topic, err = topics.fetch(ctx, p.client, topic); err != nil {
		return err
	}
	p.producer, err = p.client.OpenProducer(ctx, p.resume)
	return err
}

// run returns once every line that it sent is acknowledged, or at the first that is not.
func (p *production) run(ctx context.Context, acknowledged func(line uint64, at tallylog.Position) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sends := make(chan send, maxSends)
	// A read of standard input cannot be interrupted, so the reader is left behind.
	context.AfterFunc(ctx, func() {
		p.sending.Lock()
		defer p.sending.Unlock()
		close(sends)
	})
	go p.feed(ctx, sends)

	var last uint64
	for s := range sends {
		if calledOff(ctx, s.err) {
			break
		}
		if s.err != nil {
			return cmp.Or(p.close(ctx), ignore(s.err, io.EOF))
		}
		positions, err := p.wait(ctx, s.pending)
		if err != nil {
			return failedFrom(s.lines[0], err)
		}
		for i, at := range positions {
			last = s.lines[i]
			if err := acknowledged(last, at); err != nil {
				_ = p.close(ctx) // or its session would keep one of the member's places
				return exitWith(exitUnknown, fmt.Errorf("lines after %d may have been appended too: %w", last, err))
			}
		}
	}
	return cmp.Or(p.close(ctx), exitWith(exitFailed, fmt.Errorf("interrupted: nothing after line %d was appended by this run", last)))
}

// wait outlasts an interruption, so that the user learns what was appended.
func (p *production) wait(ctx context.Context, pending tallylog.Pending) ([]tallylog.Position, error) {
	ctx = context.WithoutCancel(ctx)
	waiting, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	if positions, err := pending.Wait(waiting); err == nil || waiting.Err() == nil {
		return positions, err
	}
	// Closing settles every send, and what never left this process is then refused for certain.
	_ = p.producer.Close(waiting)
	positions, err := pending.Wait(ctx)
	if err != nil {
		err = fmt.Errorf("no acknowledgement within %v (try tallylog status): %w", p.timeout, err)
	}
	return positions, err
}

// close frees the session, and is how a run with nothing more to send hears of a recovery's loss.
// Any other failure is harmless, since the session expires unaided.
func (p *production) close(ctx context.Context) error {
	patience := p.timeout
	if ctx.Err() != nil {
		ctx, patience = context.WithoutCancel(ctx), time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := p.producer.Close(ctx); errors.Is(err, tallylog.ErrHistoryLost) {
		return linesLost(err)
	}
	return nil
}

func failedFrom(line uint64, err error) error {
	if errors.Is(err, tallylog.ErrHistoryLost) {
		return linesLost(fmt.Errorf("look for those before line %d in the log. That line and all after it: %w", line, err))
	}
	return fmt.Errorf("line %d and all after it: %w", line, err)
}

func linesLost(err error) error {
	return exitWith(exitUnknown, fmt.Errorf("a recovery gave up part of the log, so acknowledged lines may be lost: %w", err))
}

// feed sends the input, and last of all queues the reason why it stopped.
func (p *production) feed(ctx context.Context, sends chan<- send) {
	queue := func(next func() send) bool {
		p.sending.Lock()
		defer p.sending.Unlock()
		if ctx.Err() != nil {
			return false
		}
		s := next()
		sends <- s
		return s.err == nil
	}
	err := p.skipAppended()
	for err == nil {
		var numbers []uint64
		var events []tallylog.Event
		numbers, events, err = p.gather(ctx)
		if len(events) > 0 && !queue(func() send { return p.send(ctx, numbers, events) }) {
			return
		}
	}
	queue(func() send { return send{err: err} })
}

func (p *production) send(ctx context.Context, numbers []uint64, events []tallylog.Event) send {
	pending, err := p.producer.Send(ctx, p.cursor(numbers[len(numbers)-1]), events...)
	if err != nil {
		err = failedFrom(numbers[0], err)
	}
	return send{numbers, pending, err}
}

// gather waits for one line, and takes those that have arrived with it. It returns
// the good lines before a bad one together with the error.
func (p *production) gather(ctx context.Context) (numbers []uint64, events []tallylog.Event, err error) {
	for size := 0; len(events) == 0 || len(events) < sendLines && size < sendBytes && p.input.Ready(); {
		line, err := p.input.Next()
		if errors.Is(err, io.EOF) {
			return numbers, events, err
		}
		if err == nil && p.skips(line) {
			continue
		}
		event := tallylog.Event{Topic: p.topic.Name}
		if err == nil {
			err = p.parse(ctx, line, &event)
		}
		if err != nil {
			return numbers, events, badInputf("line %d: %w; it and later lines were not sent", p.input.Number, err)
		}
		addLine(p.sum, line)
		numbers, events, size = append(numbers, p.input.Number), append(events, event), size+len(line)
	}
	return numbers, events, nil
}

func (f produceFlags) parseLine(line []byte, e *tallylog.Event) error {
	if f.format == "json" {
		return parseEventLine(bytes.TrimSpace(line), e)
	} else if f.keySep == "" {
		e.Value = line
	} else if key, value, found := bytes.Cut(line, []byte(f.keySep)); found {
		e.Key, e.Value = key, value
	} else {
		return fmt.Errorf("it has no %q, so it has no key", f.keySep)
	}
	return nil
}

func (p *production) parse(ctx context.Context, line []byte, e *tallylog.Event) error {
	if err := p.parseLine(line, e); err != nil {
		return err
	}
	if e.Lane != nil && checkLane(p.topic, *e.Lane) != nil {
		// The topic may have been split meanwhile.
		ctx, cancel := context.WithTimeout(ctx, p.timeout)
		defer cancel()
		if ranges, err := p.client.DescribeTopic(ctx, e.Topic); err == nil {
			p.topic.Lanes = uint32(len(ranges))
		}
		if err := checkLane(p.topic, *e.Lane); err != nil {
			return err
		}
	}
	if e.Size() > tallylog.MaxEventSize {
		return lineio.ErrEventSize
	}
	if room := tallylog.MaxEventSize - p.client.Overhead(e.Topic); e.Size() > room {
		return fmt.Errorf("its event has %d bytes, and in this private topic encryption leaves room for %d", e.Size(), room)
	}
	return nil
}
