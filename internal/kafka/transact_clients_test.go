//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package kafka_test

import (
	"os/exec"
	"syscall"
	"testing"
)

func programTransactor(program, file string) transactor {
	return func(r *rig, name string, topics []string) (func(), func() func()) {
		p := launch(r, exec.CommandContext(r.Context(), program, append([]string{file, r.address, name}, topics...)...), func(any) {})
		signal := func(s syscall.Signal) func() { return func() { must(0, p.Process.Signal(s))(r) } }
		return signal(syscall.SIGKILL), func() func() {
			signal(syscall.SIGSTOP)()
			return signal(syscall.SIGCONT)
		}
	}
}

func TestJavaExampleSettlesOnceInTransactions(t *testing.T) {
	settlesOnce(t, programTransactor("java", "../../examples/kafka/Settlement.java"))
}

func TestLibrdkafkaSettlesOnceInTransactions(t *testing.T) {
	settlesOnce(t, programTransactor("/usr/bin/python3", "testdata/transact.py"))
}
