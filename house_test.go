package tallylog_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tallyway/tallylog/"

func list(t *testing.T, args ...string) []string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatalf("go list %v: %v", args, err)
	}
	return strings.Fields(string(out))
}

func TestNothingThatShipsLinksTheLab(t *testing.T) {
	for _, dependency := range list(t, "-deps", ".", "./cmd/tallylog") {
		forTests := []string{module + "internal/lab", "nats-io", "IBM/sarama", "segmentio/kafka-go"}
		if slices.ContainsFunc(forTests, func(name string) bool { return strings.Contains(dependency, name) }) {
			t.Errorf("the product links %s", dependency)
		}
	}
}

// The simulator can replay only code that reaches the machine through loop, transport and disk.
func TestSimulatedCodeDoesNotReachTheMachine(t *testing.T) {
	cores := []string{"agree", "control", "state", "group", "quorum", "fetch/verify"}
	parts := []string{
		"answer", "broker", "client", "evidence", "execute", "fair", "feed", "fetch", "front", "intake", "measure", "order",
		"presence", "producer", "query", "recovery", "relay", "repair", "worker",
	}
	for _, name := range slices.Concat(cores, parts) {
		banned := []string{"os", "net", "crypto/rand", "context"}
		if slices.Contains(cores, name) {
			banned = append(banned, module+"internal/loop", module+"internal/transport", module+"internal/disk")
		}
		for _, imported := range list(t, "-f", `{{join .Imports " "}}`, "./internal/"+name) {
			if slices.Contains(banned, imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	}
}
