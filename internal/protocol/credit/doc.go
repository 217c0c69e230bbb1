// Package credit holds the rules that govern the flow of appends. It has no loop, clock or
// connection: brokers and relays tell it what they see, and send what it returns.
//
//	producer ----- batches -----> relay ----- bundles -----> broker --> agreement --> execution
//	    ^                         |   ^                      |   ^                        |
//	    +-- grant, pace, results -+   +--- grant, delay, ----+   +---- rate and delay ----+
//	                                       budget, results
//
// Bytes are governed by grants. A broker times each bundle from its arrival to its execution. Its
// [Window] is what it executes in twice the least such delay plus [MaxQueueing], so by Little's law
// the queue stays that short whichever resource is scarce, and the window widens while there is none.
// The window is split max-min fairly among members, and then among each member's streams. A relay keeps
// to the (n-f)-th largest grant, and splits it in turn by [ProducerGrant]. Every sender obeys its
// grant, so a backlog waits in producers' buffers, where it costs nobody else anything.
//
// Delivery can be scarcer than execution. Brokers that keep a group waiting then state a [Ration] of bytes a
// second, which holds its backlog near a target. A relay keeps to one if f+1 brokers are such poor sources.
//
// Messages are governed by [Paces], since each batch and bundle costs every broker a signature check
// however small it is. They are spaced by queueing, by overdue answers and by the cluster's budget of
// signatures, which [BudgetPaces] splits. Full ones do not wait.
//
// Members that send far more than the rest are held at a shorter queue, so that a flood delays others
// little. A delay can also be the cluster's own, as when its disks slow down, and the window would then
// close on itself. So one that lasts, or is closing it, is probed: if halving the window does not shorten
// the delay, that is the new least.
//
// Two things are left to others. The leader alone spaces blocks. Only [Silence] shows a fault, since a
// full window is slow but never silent.
//
// No f members can move any of these figures past every honest member's. Each member's delays are kept
// apart, and the (f+1)-th highest counts.
package credit
