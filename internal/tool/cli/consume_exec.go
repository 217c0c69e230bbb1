package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/tallyway/tallylog"
)

// executeBatch runs the command once, with the fence of the first event that has a line.
func (r *consumption) executeBatch(owning context.Context, b tallylog.Batch) error {
	lines, err := r.format(b.Events, &b.Epoch)
	if err != nil || len(lines) == 0 {
		return err
	}
	at := b.Fence
	at.Offset += uint64(slices.IndexFunc(b.Events, func(e tallylog.Record) bool { return e.Err == nil || r.app.json }))
	if err := r.execute(owning, at, lines); err != nil {
		return fmt.Errorf("the command failed, so its batch from offset %d of lane %d is not committed: %w", b.Offset, b.Lane, err)
	}
	return nil
}

// execute gives lines to the user's command, and ends that if the lane is lost.
func (r *consumption) execute(owning context.Context, at tallylog.Fence, lines []byte) error {
	// The command may outlive this process, and a pipe would then end in the middle of a line.
	input, err := namelessFile()
	if err == nil {
		defer func() { _ = input.Close() }()
		_, err = input.WriteAt(lines, 0)
	}
	if err != nil {
		return fmt.Errorf("making the command's input: %w", err)
	}
	cmd := exec.CommandContext(owning, "/bin/sh", "-c", r.command)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), fmt.Sprint("TALLYLOG_LANE=", at.Lane), fmt.Sprint("TALLYLOG_EPOCH=", at.Epoch), fmt.Sprint("TALLYLOG_OFFSET=", at.Offset))
	// In a process group of its own, it can be ended with its children, and Ctrl-C lets it finish.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = outputPatience
	return cmd.Run()
}
