package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// report prints the rate and the latency after the warm-up. An event never delivered is infinitely late.
func report(l *load, apps []*app) error {
	for i, a := range apps {
		if a.err != nil {
			return fmt.Errorf("validator %d: %w", i, a.err)
		}
	}
	var late, during []float64
	for event := range len(l.requests) * l.requestEvents {
		at := deliveredAt(apps, event/l.requestEvents)
		if at > warmUp.Seconds() && at <= l.duration.Seconds() {
			during = append(during, at)
		}
		if due := l.dueAt(event); due >= warmUp {
			late = append(late, (at-due.Seconds())*float64(time.Second/time.Millisecond))
		}
	}
	// The rate runs from one block to another, since a large block cut in two would skew it.
	second := slices.IndexFunc(during, func(at float64) bool { return at > during[0] })
	if second < 0 {
		return errors.New("fewer than two blocks were delivered after the warm-up")
	}
	rate := float64(len(during)-second) / (during[len(during)-1] - during[0])
	slices.Sort(late)
	fmt.Printf("offered %d/s, carried %.0f/s in %d blocks, p50 %.0f ms, p99 %.0f ms\n",
		l.rate, rate, apps[0].blocks, late[len(late)/2], late[len(late)*99/100])
	return nil
}

// deliveredAt is the second at which enough validators had delivered a request for one to be honest.
func deliveredAt(apps []*app, request int) float64 {
	var times [validators]float64
	for i, a := range apps {
		times[i] = math.Inf(1)
		if request < len(a.delivered) {
			times[i] = a.delivered[request].Seconds()
		}
	}
	slices.Sort(times[:])
	return times[faulty]
}
