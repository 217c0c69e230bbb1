package simhost

import "time"

type event struct {
	process *Process
	run     func() // nil once cancelled
}

// due is an event's place in the queue. It holds the order's keys, so that comparing follows no pointer.
type due struct {
	at       time.Duration
	sequence uint64 // breaks ties
	*event
}

func (d due) before(other due) bool {
	return d.at < other.at || d.at == other.at && d.sequence < other.sequence
}

// eventQueue is a binary heap. Through container/heap's interface it took a twentieth of a test's time.
type eventQueue []due

func (q *eventQueue) push(d due) {
	*q = append(*q, d)
	heap, i := *q, len(*q)-1
	for ; i > 0 && d.before(heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = d
}

func (q *eventQueue) pop() due {
	heap, size := *q, len(*q)-1
	first, last, i := heap[0], heap[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && heap[child+1].before(heap[child]) {
			child++
		}
		if last.before(heap[child]) {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = last
	heap[size], *q = due{}, heap[:size]
	return first
}
