package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

func TestEverySettingIsInTheDocsWithItsDefault(t *testing.T) {
	page, err := os.ReadFile(filepath.Join("..", "..", "docs", "settings.md"))
	check(t, err)
	dir, spec := devnet.Dir(t.TempDir()), devnet.Spec{Terms: devnet.DefaultTerms(1), Brokers: devnet.Loopback(7400, 4)}
	spec.Terms.Settings.RetentionBytes = 1 << 40
	check(t, dir.Lay(spec))
	broker, err := config.LoadBroker(dir.Broker(0))
	check(t, err)

	given, filled := spec.Terms, config.TermsOf(broker.Cluster.Config)
	for _, pair := range [][2]any{
		{given.Settings, filled.Settings},
		{given.Topics[0], filled.Topics[0]},
		{given.Groups[0], filled.Groups[0]},
		{config.BrokerFile{}, config.BrokerFile{CacheBytes: config.Size(broker.CacheBytes)}},
		{config.StoreFile{}, config.StoreFile{}},
		{config.RelayFile{}, config.RelayFile{}},
	} {
		before, after := reflect.ValueOf(pair[0]), reflect.ValueOf(pair[1])
		for _, field := range reflect.VisibleFields(before.Type()) {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			want := fmt.Sprintf("| `%s` |", name)
			if value := after.FieldByIndex(field.Index); before.FieldByIndex(field.Index).IsZero() && !value.IsZero() {
				want += fmt.Sprintf(" `%v` |", value)
			}
			if !field.Anonymous && !strings.Contains(string(page), want) {
				t.Errorf("docs/settings.md has no row that starts %s", want)
			}
		}
	}
}
