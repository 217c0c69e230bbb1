package config_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

func TestCapsAreReadByName(t *testing.T) {
	dir := devnet.Dir(t.TempDir())
	check(t, dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(1), Brokers: devnet.Loopback(7400, 4)}))
	plain, err := os.ReadFile(dir.Broker(0))
	check(t, err)
	for line, refusal := range map[string]string{`outbox = "2MiB"`: "", `outbox = "0B"`: "at least 16KiB", `"out box" = "2MiB"`: "ASCII letters"} {
		check(t, os.WriteFile(dir.Broker(0), []byte(string(plain)+"\n[caps]\n"+line), 0o600))
		b, err := config.LoadBroker(dir.Broker(0))
		if refusal == "" && (err != nil || b.Caps["outbox"] != 2<<20) || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%s gave the error %v", line, err)
		}
	}
}
