package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// executeBatch runs the command once, with the fence of the first event that has a line.
func (r *consumption) executeBatch(owning context.Context, b tallylog.Batch) error {
	lines, err := r.format(b.Events, &b.Fence)
	if err != nil || len(lines) == 0 {
		return err
	}
	at := b.Fence
	at.Offset += uint64(slices.IndexFunc(b.Events, func(e tallylog.Record) bool { return e.Err == nil || r.app.json }))
	if r.emit == "" {
		err = r.execute(owning, at, lines, os.Stdout)
	} else {
		var out printed
		if err = r.execute(owning, at, lines, &out); err == nil || len(out) > maxPrinted {
			return r.emitLines(b, out)
		}
	}
	if err != nil {
		return fmt.Errorf("the command failed, so its batch from offset %d of lane %d is not committed: %w", b.Offset, b.Lane, err)
	}
	return nil
}

// execute gives lines to the user's command, and ends that if the lane is lost.
func (r *consumption) execute(owning context.Context, at tallylog.Fence, lines []byte, output io.Writer) error {
	// The command may outlive this process, and a pipe would then end in the middle of a line.
	input, err := lineio.NamelessFile()
	if err == nil {
		defer func() { _ = input.Close() }()
		_, err = input.WriteAt(lines, 0)
	}
	if err != nil {
		return fmt.Errorf("making the command's input: %w", err)
	}
	cmd := exec.CommandContext(owning, "/bin/sh", "-c", r.command)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, output, os.Stderr
	cmd.Env = append(os.Environ(), "TALLYLOG_TOPIC="+at.Topic, fmt.Sprint("TALLYLOG_LANE=", at.Lane), fmt.Sprint("TALLYLOG_EPOCH=", at.Epoch), fmt.Sprint("TALLYLOG_OFFSET=", at.Offset))
	// In a process group of its own, it can be ended with its children, and Ctrl-C lets it finish.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = lineio.OutputPatience
	return cmd.Run()
}

// maxPrinted is more than one batch may emit, in either format.
const maxPrinted = 4 * lineio.MaxLine

// printed is a command's output. It stops a command that prints without end.
type printed []byte

func (p *printed) Write(b []byte) (int, error) {
	if *p = append(*p, b...); len(*p) > maxPrinted {
		return 0, io.ErrShortWrite
	}
	return len(b), nil
}

func (r *consumption) emitLines(b tallylog.Batch, out printed) error {
	failed := func(err error) error {
		return fmt.Errorf("what the command printed for offset %d of lane %d cannot be emitted, so its batch is not committed: %w", b.Offset, b.Lane, err)
	}
	if len(out) > maxPrinted { // it is cut short, so it must fail whatever its lines are
		return failed(b.Emit(tallylog.Event{Topic: r.emit, Value: out}))
	}
	if _, err := lineio.ReaderOf(out).Next(); errors.Is(err, lineio.ErrWide) {
		return failed(badInput(err))
	}
	as, number := produceFlags{keySep: r.keySep, format: r.emitFormat}, 0
	for line := range bytes.Lines(bytes.TrimPrefix(out, []byte(lineio.ByteOrderMark))) {
		number++
		if line = bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r")); as.skips(line) {
			continue
		}
		event := tallylog.Event{Topic: r.emit}
		if err := as.parseLine(line, &event); err != nil {
			return failed(badInputf("line %d: %w", number, err))
		}
		if err := b.Emit(event); err != nil {
			return failed(err)
		}
	}
	return nil
}
