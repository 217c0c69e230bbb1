package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/tallyway/tallylog"
)

// execute gives a batch's lines to the user's command, and ends that if the lane is lost.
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
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the command failed, so its batch from offset %d of lane %d is not committed: %w", at.Offset, at.Lane, err)
	}
	return nil
}
