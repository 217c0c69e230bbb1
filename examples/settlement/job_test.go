package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const asProgram = "SETTLEMENT_TEST_AS_PROGRAM"

// TestMain lets the test start its own binary as the settlement program.
func TestMain(m *testing.M) {
	if os.Getenv(asProgram) == "" {
		os.Exit(m.Run())
	}
	main()
}

// job is a producer or worker that a supervisor keeps running.
type job struct {
	t       *testing.T
	args    []string
	process *os.Process
	ended   chan struct{}
}

func (j *job) start() {
	cmd := exec.CommandContext(j.t.Context(), os.Args[0], j.args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"=1"), j.t.Output()
	if err := cmd.Start(); err != nil {
		j.t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(ended)
	}()
	j.t.Cleanup(func() { <-ended }) // the end of the test kills it
	j.process, j.ended = cmd.Process, ended
}

// revive restarts a process that ended by itself, as a producer does if its database
// crashes, or one that was frozen as it started wakes and fences it.
func (j *job) revive() {
	select {
	case <-j.ended:
		j.start()
	default:
	}
}

func (j *job) kill() {
	_ = j.process.Kill()
	j.start()
}

// freeze stops the process for longer than its session. The supervisor takes it for
// dead and starts another, and then the first wakes and goes on.
func (j *job) freeze() {
	frozen := j.process
	_ = frozen.Signal(syscall.SIGSTOP)
	time.AfterFunc(2*sessionTimeout, func() {
		_ = frozen.Signal(syscall.SIGCONT)
		time.AfterFunc(sessionTimeout, func() { _ = frozen.Kill() })
	})
	j.start()
}
