package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallyway/tallylog"
)

const inputLines = 2000

// lineSum is of a value alone, which is all that a line has.
func lineSum(value []byte) uint64 { return sum("", nil, value, nil, time.Time{}) }

func receivedLines(records []tallylog.Record) []Event {
	events := make([]Event, len(records))
	for i, r := range records {
		events[i] = Event{r.Lane, r.Offset, lineSum(r.Value)}
	}
	return events
}

// pipeline is a command whose input and output are pipes.
type pipeline struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

// pipe starts a command, which is killed if it outlasts ctx or patience. Its errors go to a log of the errand's name.
func (e *errand) pipe(ctx context.Context, cmd *exec.Cmd) (pipeline, error) {
	log, err := os.OpenFile(e.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return pipeline{}, err
	}
	defer func() { _ = log.Close() }()
	cmd.Stderr = log
	in, noInput := cmd.StdinPipe()
	out, noOutput := cmd.StdoutPipe()
	if err := errors.Join(noInput, noOutput, cmd.Start()); err != nil {
		return pipeline{}, err
	}
	e.working.Go(func() {
		pause(ctx, patience)
		_ = cmd.Process.Kill() // it has most likely ended
	})
	return pipeline{cmd, in, bufio.NewReader(out)}, nil
}

func (e *errand) logPath() string { return part{Dir: e.Dir, Role: role(e.topic)}.flag(".log") }

func (e *errand) pipeTallylog(ctx context.Context, member int, args ...string) (pipeline, error) {
	return e.pipe(ctx, e.Command(part{Role: piped, Args: append(args, "--profile", clusterDir(e.Dir).MemberProfile(member))}.encoded()))
}

// succeeded waits for the command's end, and reports whether its exit code was 0.
func (p pipeline) succeeded() bool { return p.Wait() == nil }

// interruptCommands runs produce and consume in pipelines that are broken off in each way, and then lets each finish.
func (e *errand) interruptCommands(ctx context.Context) error {
	if err := e.setUp(ctx, 1); err != nil {
		return err
	}
	var input []byte
	for number := range uint64(inputLines) {
		line := fmt.Append(nil, number+1, strings.Repeat(" pay 1000", 100))
		e.note(Entry{Kind: Sent, Producer: e.topic, Number: number + 1, Events: []Event{{Sum: lineSum(line)}}})
		input = append(append(input, line...), '\n')
	}
	// Without a signal, it is the writer that dies.
	for i, signal := range []os.Signal{syscall.SIGTERM, os.Kill, syscall.SIGINT, nil} {
		cut := (i + 1) * len(input) / 5
		if _, err := e.produceLines(ctx, input[:cut+bytes.IndexByte(input[cut:], '\n')-2], signal); err != nil {
			return err
		}
	}
	for range 3 { // a fault may leave the outcome unknown
		if done, err := e.produceLines(ctx, input, nil); err != nil {
			return err
		} else if done {
			e.note(Entry{Kind: Exited, Note: "produce", Number: inputLines})
			break
		}
	}
	for _, c := range []struct {
		signal os.Signal
		args   []string
	}{
		{syscall.SIGTERM, []string{"--count", fmt.Sprint(2 * inputLines)}},
		{syscall.SIGTERM, []string{"--group", e.topic}}, {os.Kill, []string{"--group", e.topic}}, {syscall.SIGINT, []string{"--group", e.topic}},
		{nil, []string{"--group", e.topic, "--until-end"}},
	} {
		if err := e.consumeLines(ctx, c.signal, c.args...); err != nil {
			return err
		}
	}
	return e.noteAll(ctx, e.client, receivedLines)
}

// produceLines sends the signal once some line is acknowledged, and ends the input at the same moment.
func (e *errand) produceLines(ctx context.Context, input []byte, signal os.Signal) (succeeded bool, _ error) {
	p, err := e.pipeTallylog(ctx, 0, "produce", e.topic, "--resume", e.topic, "--json")
	if err != nil {
		return false, err
	}
	acknowledged := make(chan struct{})
	e.working.Go(func() {
		if _, _ = p.in.Write(input); signal != nil { // the command may have ended
			<-acknowledged
			_ = p.Process.Signal(signal)
		}
		_ = p.in.Close()
	})
	_, _ = p.out.Peek(1)
	close(acknowledged)
	var a struct {
		Line uint64
		Event
	}
	for answers := json.NewDecoder(p.out); answers.Decode(&a) == nil; {
		e.note(Entry{Kind: Answered, Number: a.Line, Outcome: Done, Events: []Event{a.Event}})
	}
	return p.succeeded(), nil
}

// consumeLines takes some lines, lets the pipe fill, sends the signal, and takes what is left.
func (e *errand) consumeLines(ctx context.Context, signal os.Signal, args ...string) error {
	p, err := e.pipeTallylog(ctx, 0, append([]string{"consume", e.topic}, args...)...)
	if err != nil {
		return err
	}
	taken := Entry{Kind: Fetched, Note: args[0]}
	for {
		line, _ := p.out.ReadBytes('\n')
		if len(line) == 0 {
			break
		}
		taken.Events = append(taken.Events, Event{Sum: lineSum(bytes.TrimSuffix(line, []byte("\n")))})
		if signal != nil && len(taken.Events) == inputLines/20 {
			pause(ctx, retryPause)
			_ = p.Process.Signal(signal) // it may have ended
			pause(ctx, retryPause)
		}
	}
	e.note(taken)
	if p.succeeded() && args[0] == "--count" {
		e.note(Entry{Kind: Exited, Note: "consume --count", Number: 2 * inputLines})
	}
	return nil
}

// commandsKeepLinesWhole: across signals, produce stores each line once, whole and in order, consume passes on only whole lines
// and commits only those that were taken, and exit code 0 means that the work was done.
func (j *judge) commandsKeepLinesWhole() {
	j.appendsHold()
	j.require(slices.ContainsFunc(j.of[Exited], func(e Entry) bool { return e.Note == "produce" }), "produce --resume never finished its input")
	for _, e := range j.of[Exited] {
		j.require(uint64(len(j.log)) == e.Number, "%s exited with 0 at %d lines of %d", e.Note, len(j.log), e.Number)
	}
	taken := map[uint64]bool{}
	for f, e := range eventsOf(j.of[Fetched]) {
		taken[e.Sum] = taken[e.Sum] || f.Note == "--group"
		j.require(len(j.places[e.Sum]) > 0, "consume %s passed on a line that is no event", f.Note)
	}
	j.eachCredit(j.history.Ledger, func(_ tallylog.LedgerEntry, at position) {
		j.require(taken[j.log[at]], "consume committed %v, which nobody took", at)
	})
}
