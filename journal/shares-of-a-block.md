# Fair shares of requests, without giving a flood a way to depose leaders

Settled on paper, and checked by a property test. A leader's work for a block of 40 bundles and 10 requests measured 76 µs (`go test ./internal/control -bench .`).

## The problem

Followers depose a leader that leaves out what a block could hold. A hostile member can send more requests than any block holds, and different ones to each broker.

## Steps, each forced by a hole in the one before

1. **Time every pending request.** A flood makes every honest leader late.
2. **Give each member a share of a block, and time only its oldest few.** The flooder fills the leader's queue, and sends others to the followers. The leader drops the
   forwarded ones for want of room, and is deposed.
3. **Keep a slot for each broker's evidence, served first and in turn.** The flooder makes its requests 512 KiB each. One fills its share, so seven slots of four take 28
   large blocks, which can outlast a timeout.
4. **A member that has filled its share of any block is owed nothing more.** Chosen. The price: a leader can delay one request of a member that is saturating its own
   share, until the request expires or the load drops.

The share is a rule of validity, not only the leader's habit, so a hostile leader cannot fill blocks with its own requests either. Leader and follower use one piece of
code for it (`admission`).

## Small requests with large costs

Counting bytes is not enough. Describing 4,096 lanes is a tiny request with a large answer, so such requests weigh more. A member can swell the configuration by
revoking 4,096 certificates and then flood descriptions of it, so that request weighs what the configuration does. A commit of empty entries decodes to some sixty times
its size, so queues and the signature cache count decoded memory.

Refusing heavy reads past a budget was the alternative. It would have failed 300 workers that start at once; with weights they only wait a few blocks.
