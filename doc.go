// Package tallylog is the client of Tallylog, a message log whose consumer groups keep working
// when some brokers lie. Whatever it returns, but for [Client.Status], was confirmed by enough
// brokers to include an honest one.
//
// A cluster has 4 to 31 voters, of which f, under a third, may be hostile. A quorum is all
// but f of them. Each runs one broker. Its other members are participants, which run none. A topic is
// split into lanes, and an event has an offset in its lane. A group shares a topic's lanes among
// its workers, and records how far each lane is committed.
//
// # Where to start
//
// [Dial] a [Client] with a profile, the file that names the cluster and your certificate. Then:
//
//   - To append events, use [Client.OpenProducer] and [Producer.Send].
//   - To handle each event in a group, give a [Handler] to [Client.NewWorker], and call [Worker.Run].
//   - To read outside any group, use [Client.Read].
//   - To see who handled what, use [Client.Ledger], [Client.Rejected] and [Client.Moves].
//   - To settle a dispute, use [Client.Prove] and [Verify].
//   - To look at a cluster, use [Client.Status] and the methods that start with Describe.
//   - To change topics, groups or members, pass a [Change] to [Admin.Propose].
//   - To build a bridge whose far side pulls events, use [Client.Hold] or [Client.OpenReader].
//
// Package [github.com/tallyway/tallylog/tallytest] starts a real cluster inside a test.
//
// # Errors and deadlines
//
// A failed write matches, by [errors.Is], either [ErrRefused] if it took no effect or
// [ErrUnknown] if it may have. Most errors also match a cause, such as [ErrDenied].
//
// If a context has no deadline, each request to the cluster gives up after 30 seconds. That covers
// opening a producer, the start of a read, and all that describes or changes the cluster.
// What is under way has no such limit: [Pending.Wait], [Producer.Flush], [Producer.Close],
// [Worker.Run] and a read that has begun all wait out an outage until their context ends.
package tallylog
