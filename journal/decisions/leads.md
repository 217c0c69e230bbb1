# Finding a timestamp without reading the history

Kafka's look-up by time asks for the first record whose producer's timestamp is at or after a time. Brokers index only when events were appended. To start from there would skip an event that is stamped ahead, so a gateway's first look-up read all that came before its answer.

## The design

From the seventh rules, a producer puts its batch's newest timestamp in the trailer, which takes 8 bytes, or 25 if it had none. Parsing refuses a batch with a later event, so no producer can lie. An undated batch counts as stamped infinitely far ahead.

If a batch is over 100 ms ahead of its block, execution notes that *lead* for its topics (`core/state/leads.go`). A topic has at most 16 notes, each a span of block time and its greatest lead. Room is made by joining the two nearest of like size. So one event that is dated a year ahead costs a search only its own block.

A search (`kafka/stamps`) turns each note that could reach its time into offsets, by the query behind `topic cut`. It reads those, and then the events from 100 ms before its time on. Notes can only widen a search, so a bad clock makes it slower and never wrong.

The record with a lane's latest timestamp is found likewise, from the timestamp of the lane's last event.

| Events before the answer, in 512 lanes | Before | After |
|---|---|---|
| 100,000 | 1.44 s | 0.65 s |
| 605,000 | 5.81 s | 0.62 s |

Each is one look-up by librdkafka through a new gateway, on three cores that tests also used. No history of a day was tried, and the trailer's cost to the main job was not measured.

## What is still read

- All history from before the seventh rules, or from before block time has made up a step back. One time can there stand for two blocks.
- A whole lane that has lost events, since those may have no date.
- The events between a time and its answer, if they were stamped far behind, as a backfill's are.

A gateway remembers what such long searches have read, so a retry goes on from there.

## Options that lost on paper

| Option | Why not |
|---|---|
| Start from the time of appending | It skips a record whose producer's clock is ahead |
| Serve no timestamp later than its block's | Records would not come back as they were sent |
| Refuse timestamps over an hour ahead, as Kafka 4 does | Each search would still read an hour |
| One greatest lead for each topic | A single stray event would slow every later search |
| Stores work the date out, and put it in manifests | It would cover earlier producers too, but the form between stores and voters would need versions |
