// Package audit tests the promises from outside, as a second opinion to the lab's
// checker, with which it shares no code. Every broker, store, relay and client is a process
// of its own. Honest clients use only the public API, and write down each call and answer.
// Run injects the faults, and Judge holds the record against each promise.
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const recordSuffix = ".jsonl"

// Kind says what an entry tells of, and so which of its fields are set.
type Kind string

// The kinds of entry.
const (
	Opened      Kind = "opened"      // Producer, Session, and the cursor as Number
	Sent        Kind = "sent"        // Producer, Session, Number, Events; written before the call
	Answered    Kind = "answered"    // Session, Number, Outcome and, if Done, the positions as Events
	Joined      Kind = "joined"      // Worker
	Granted     Kind = "granted"     // Fence
	Handled     Kind = "handled"     // Fence, Events, Outcome and, if Rejected, that offset as Number
	Lost        Kind = "lost"        // Fence, and the cause as Note
	Committed   Kind = "committed"   // Worker, Fence, and the end as Number
	Described   Kind = "described"   // Group
	Read        Kind = "read"        // Events, from a reader that began at offset 0
	Stored      Kind = "stored"      // Events: all that Brokers alone served at the end
	History     Kind = "history"     // Ledger, Moves, Rejections, at the end
	Fault       Kind = "fault"       // Note
	Lied        Kind = "lied"        // a liar told the lie in Note
	Outage      Kind = "outage"      // more than f brokers were dead from Began to At
	Returned    Kind = "returned"    // a broker with a lost disk voted at height Number; others had Height before it started
	Proved      Kind = "proved"      // Fence was asked for, with Number committed; Outcome, and if Done, Events, Appended, Ledger, Unsigned, Rejections
	Accused     Kind = "accused"     // a client or the cluster's status called Brokers liars; Outcome is Failed if the evidence did not hold
	Cast        Kind = "cast"        // Brokers are the liars, and Note has how many stores each member starts with
	Behind      Kind = "behind"      // from Began to At the group caught up with Number events
	Filled      Kind = "filled"      // appends had stopped, Brokers had no room or Note says which sends were held, and Number had gaps
	Kept        Kind = "kept"        // Events: all that retention had left and Brokers alone served
	Trimmed     Kind = "trimmed"     // a read from offset 0, after retention, gave Events; Outcome is Refused for ErrTrimmed
	Upgraded    Kind = "upgraded"    // the rules that were version Number changed at Height
	Ruled       Kind = "ruled"       // the rules were version Number, at the end
	Recovered   Kind = "recovered"   // Brokers had lost their disks from Began to At, and Status is from then
	Retained    Kind = "retained"    // Retention of the topic in Note, its first event as Events, and a broker's extracts as Number
	Revoked     Kind = "revoked"     // the stolen key's revocation was acknowledged
	Made        Kind = "made"        // Group and Ledger of one of a name's groups; Outcome is Refused if its worker ended with ErrNotFound
	Forged      Kind = "forged"      // the trick in Note was Refused, or Done
	Stepped     Kind = "stepped"     // 2f clocks were behind from Began, then all were ahead until At, and Number events had then been removed
	Closed      Kind = "closed"      // the topic was private from Began, and Outcome is that of a read by a member that is no reader
	Found       Kind = "found"       // a value of the session that Began to open then can be read in the file in Note
	Rekeyed     Kind = "rekeyed"     // Brokers got a new CA after Began and by Height, and Outcome is that of a call under the old
	Left        Kind = "left"        // Brokers have left the cluster, and Outcome is that of a call by a client of theirs
	Fetched     Kind = "fetched"     // Events, from a Kafka consumer, a command or a second group
	Bridged     Kind = "bridged"     // Ledger of the Kafka consumers' group
	Added       Kind = "added"       // the store in Note was listed
	Drained     Kind = "drained"     // the store in Note was unlisted after Began, and was safe to stop by At
	Ended       Kind = "ended"       // a client of the role in Producer stopped unasked, with Outcome and the error as Note
	Stripped    Kind = "stripped"    // Ledger and Rejections that the proof of the rejected event at Fence still showed, once it was cut down
	Viewed      Kind = "viewed"      // Events that a reading key opened, which was replaced at any Began. Of a holder, Number more in Lanes stayed closed, and Outcome is Refused if its limits exclude them
	Overstepped Kind = "overstepped" // Outcome of the send in Note, which is past a limit
	Begun       Kind = "begun"       // the group in Note was to start at Number, and is Group if it began
	Recalled    Kind = "recalled"    // Ledger from the search in Note, Refused for ErrTrimmed; the lane then started at Number
	Paused      Kind = "paused"      // Group, after every worker but the one in Note had long been frozen
	Halted      Kind = "halted"      // Group, while Lanes were paused
	Awaited     Kind = "awaited"     // the process in Producer had from Began to At to work again, after Note
	Flowed      Kind = "flowed"      // Lanes should not have waited from Began to At, while Note
	Weathered   Kind = "weathered"   // the outage in Note came after Height, and the group was at rest again by the height Number
	GivenUp     Kind = "given up"    // what was decided from Began to At is lost; Outcome is Done if the plan warned
	Exited      Kind = "exited"      // the command in Note exited with 0, having been asked for Number lines; of kcat, Number had failed
	Operated    Kind = "operated"    // the operation in Note took from Began to At
	BackedUp    Kind = "backed up"   // Events that the backup or archive in Note gave, whose last whole run Began then; Outcome, and any Complaint
	Emitted     Kind = "emitted"     // Events: all that a topic of results held at the end
	Traced      Kind = "traced"      // Inputs that the proof of the result in Events names
	Barred      Kind = "barred"      // the members were to vote that the group pass Events
	Divided     Kind = "divided"     // Ends of the lanes at one time
	Dated       Kind = "dated"       // Events that the topic in Note got in blocks of the date Appended
	Expected    Kind = "expected"    // Outcome is Done if what Note says was so
	Led         Kind = "led"         // a liar proposed the block at Height
	Examined    Kind = "examined"    // Status, after a wait in vain
	Hung        Kind = "hung"        // Note says what never happened
)

// Outcome is how a send or a handler call ended.
type Outcome string

// The outcomes.
const (
	Done     Outcome = "done"
	Refused  Outcome = "refused"
	Unknown  Outcome = "unknown"
	Failed   Outcome = "failed" // for a send, neither refused nor unknown, or both
	Rejected Outcome = "rejected"
	Bereft   Outcome = "bereft" // ErrHistoryLost
)

// Event is a position, a sum of all that an event carries, or both.
type Event struct {
	Lane   int    `json:",omitzero"`
	Offset uint64 `json:",omitzero"`
	Sum    uint64 `json:",omitzero"`
}

// Entry is one line of the record.
type Entry struct {
	Kind Kind
	Who  string // one life of one process
	// Began and At are when the call began and ended, in Unix nanoseconds.
	Began, At int64

	// Errand is the operation on whose own topic it happened, if any.
	Errand Operation `json:",omitzero"`

	Producer   string                   `json:",omitzero"`
	Session    string                   `json:",omitzero"`
	Number     uint64                   `json:",omitzero"`
	Outcome    Outcome                  `json:",omitzero"`
	Worker     uint64                   `json:",omitzero"`
	Fence      tallylog.Fence           `json:",omitzero"`
	Events     []Event                  `json:",omitzero"`
	Group      *tallylog.GroupInfo      `json:",omitzero"`
	Status     *tallylog.Status         `json:",omitzero"`
	Retention  *operator.TopicRetention `json:",omitzero"`
	Brokers    []int                    `json:",omitzero"`
	Lanes      []int                    `json:",omitzero"`
	Ends       []uint64                 `json:",omitzero"`
	Appended   int64                    `json:",omitzero"`
	Height     uint64                   `json:",omitzero"`
	Ledger     []tallylog.LedgerEntry   `json:",omitzero"`
	Unsigned   []tallylog.HistoryEntry  `json:",omitzero"`
	Moves      []tallylog.LaneMove      `json:",omitzero"`
	Rejections []tallylog.RejectedEvent `json:",omitzero"`
	Inputs     *tallylog.ProvenInputs   `json:",omitzero"`
	Complaint  string                   `json:",omitzero"`
	Note       string                   `json:",omitzero"`
}

// process is Who, without the part that tells one read from the next.
func (e Entry) process() string {
	who, _, _ := strings.Cut(e.Who, "@")
	return who
}

func now() int64 { return time.Now().UnixNano() }

func sum(member string, key, value []byte, headers []tallylog.Header, stamp time.Time) uint64 {
	h := fnv.New64a()
	fmt.Fprintf(h, "%q %x %x %q %d", member, key, value, headers, stamp.UnixNano())
	return h.Sum64()
}

func received(records []tallylog.Record) []Event {
	events := make([]Event, len(records))
	for i, r := range records {
		events[i] = Event{r.Lane, r.Offset, sum(r.Member, r.Key, r.Value, r.Headers, r.Timestamp)}
	}
	return events
}

// diary is one process's part of the record. Nothing is buffered, so a kill loses nothing.
type diary struct {
	who  string
	file *os.File
	// topic is an errand's, and empty for the audit's own.
	topic string
}

func openDiary(dir, who string) (diary, error) {
	file, err := os.OpenFile(filepath.Join(dir, who+recordSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return diary{who: who, file: file}, err
}

func (d diary) note(e Entry) {
	e.Who, e.At, e.Errand = d.who, now(), Operation(d.topic)
	if err := json.NewEncoder(d.file).Encode(e); err != nil {
		panic(err) // an audit with holes in its record must not pass
	}
}

// expect notes whether a promise that one answer settles was kept. What was got goes into the complaint.
func (d diary) expect(kept bool, promise string, got ...any) {
	e := Entry{Kind: Expected, Note: promise, Outcome: Failed, Complaint: fmt.Sprint(got...)}
	if kept {
		e.Outcome = Done
	}
	d.note(e)
}

// Load returns the record that a run left in a folder, in order of time.
func Load(dir string) ([]Entry, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var record []Entry
	for _, file := range files {
		if filepath.Ext(file.Name()) != recordSuffix {
			continue
		}
		entries, err := loadDiary(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		record = append(record, entries...)
	}
	if len(record) == 0 {
		return nil, errors.New(dir + " holds no record")
	}
	slices.SortStableFunc(record, func(a, b Entry) int { return cmp.Compare(a.At, b.At) })
	return record, nil
}

// loadDiary returns a file's entries, but for those in lines that lack any of some words.
func loadDiary(path string, words ...string) (entries []Entry, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	whole := text[:bytes.LastIndexByte(text, '\n')+1] // a kill may cut the last line short
	for line := range bytes.Lines(whole) {
		if slices.ContainsFunc(words, func(word string) bool { return !bytes.Contains(line, []byte(word)) }) {
			continue
		}
		var e Entry
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		entries = append(entries, e)
	}
	return entries, nil
}
