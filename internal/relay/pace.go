package relay

import "time"

// Each batch and bundle costs every broker a signature check, and each event waits for both.
const (
	// A cluster that queues needs fewer and fuller messages, so batches are spaced by a part of the queueing.
	batchesPerQueueing = 2
	bundlesPerBatch    = 2
	// These hold however close blocks are, since smaller messages cost brokers more than they save.
	minBatchGap, minBundleGap = 5 * time.Millisecond, 3 * time.Millisecond
	// maxPace bounds all but what the budget of signatures calls for.
	maxPace = 125 * time.Millisecond
	// A message of results costs its producer f+1 signature checks, and no consumer waits for it.
	// So results share a proof, for longer the more producers there are to pay for them.
	answerPacePerProducer, maxAnswerPace = 3 * time.Millisecond, 40 * time.Millisecond
)

// conditions are what the pace follows. The first four are what most brokers say.
type conditions struct {
	least, delay time.Duration // from a bundle's arrival to its execution: with no queue, and now
	blocks       time.Duration // the time that the leader leaves between blocks
	budget       time.Duration // the least between batches that the budget of signatures allows
	waited       time.Duration // by the oldest bundle that has no result
	producers    int
}

// paces are the times between one producer's small batches, between the relay's
// small bundles, and between one producer's messages of results.
type paces struct{ batches, bundles, answers time.Duration }

// pace leaves at least a block's time between batches, since two in one block are no sooner than one.
func (c conditions) pace() paces {
	// Brokers learn a delay only when it is over. Until then the relay's own wait shows it, of which half may be distance.
	queueing := max(c.delay, c.waited/2) - c.least
	useful := min(max(c.blocks, minBatchGap, queueing/batchesPerQueueing), maxPace)
	return paces{
		batches: max(useful, c.budget),
		bundles: max(useful/bundlesPerBatch, minBundleGap),
		answers: useful/bundlesPerBatch + min(time.Duration(c.producers)*answerPacePerProducer, maxAnswerPace),
	}
}
