package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// outlastKcat has an idempotent librdkafka producer send through a kill of the gateway, and an outage that outlasts its records' life.
func (e *errand) outlastKcat(ctx context.Context) (err error) {
	gateway, frozen := e.newGateway(), e.honest[:faulty+1]
	if err := errors.Join(e.setUp(ctx, 4), gateway.start()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gateway.kill()) }()
	// With -E, it goes on while no broker answers.
	p, err := e.pipe(ctx, exec.Command("kcat", "-P", "-E", "-b", e.gateway, "-t", e.topic, "-K", ":",
		"-X", "partitioner=murmur2_random", "-X", "enable.idempotence=true", "-X", fmt.Sprint("message.timeout.ms=", 2*longestFault.Milliseconds())))
	if err != nil {
		return err
	}
	var number uint64
	sendFor := func(d time.Duration) step {
		return func(ctx context.Context) error {
			for end := time.Now().Add(d); time.Now().Before(end) && pause(ctx, 2*kafkaPause); {
				number++
				value := fmt.Appendf(nil, "%0200d", number) // long enough for kcat not to sit on many
				e.note(Entry{Kind: Sent, Producer: e.topic, Number: number, Events: []Event{{Sum: lineSum(value)}}})
				if _, err := fmt.Fprintf(p.in, "account-%d:%s\n", number%20, value); err != nil {
					return fmt.Errorf("kcat has ended: %w", err)
				}
			}
			return nil
		}
	}
	err = inTurn(ctx, sendFor(sendPatience), func(context.Context) error { return errors.Join(gateway.kill(), gateway.start()) }, sendFor(longestFault),
		toEach(frozen, (*node).freeze), sendFor(longPause))
	err = errors.Join(err, each(frozen, (*node).thaw), e.awaitFlow(ctx), sendFor(longestFault)(ctx), p.in.Close())
	_ = p.Wait() // it fails if any record did
	said, unread := os.ReadFile(e.logPath())
	e.note(Entry{Kind: Exited, Number: uint64(bytes.Count(said, []byte("Delivery failed")))})
	return errors.Join(err, unread, e.noteLog(ctx, e.client, receivedLines, e.topic))
}

// kafkaStoresOnce: no record is stored twice or behind a later one, and no more are missing than the producer said had failed.
func (j *judge) kafkaStoresOnce() {
	j.onlyWhatWasSent()
	var missing uint64
	ends := map[int]uint64{}
	for _, s := range j.of[Sent] {
		places := j.places[s.Events[0].Sum]
		j.require(len(places) <= 1, "record %d is stored at %v", s.Number, places)
		if len(places) == 0 {
			missing++
			continue
		}
		j.require(places[0].offset >= ends[places[0].lane], "record %d at %v overtook an earlier one", s.Number, places[0])
		ends[places[0].lane] = places[0].offset + 1
	}
	for _, e := range j.of[Exited] {
		j.require(missing <= e.Number && len(j.log) > 0, "%d records are missing, and %d were said to have failed", missing, e.Number)
	}
}
