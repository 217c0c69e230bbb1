package config_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/config"
)

func TestDurationsTakeDaysWeeksAndYears(t *testing.T) {
	const day = 24 * time.Hour
	for text, want := range map[string]time.Duration{"7d": 7 * day, "1.5d": 36 * time.Hour, "1w2d3h": 9*day + 3*time.Hour, "10y": 3650 * day, "-1d": -day, "5ms": 5e6} {
		if got, err := config.ParseDuration(text); got != want || err != nil {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"7", "d", "1.2.3d", "1,5d", "7days", "300y"} {
		if got, err := config.ParseDuration(text); err == nil {
			t.Errorf("%s passed for %v", text, got)
		}
	}
}

func TestAPastedCharacterIsNamed(t *testing.T) {
	for _, text := range []string{"\nname\u00a0= 'a'", "\nname =\u00a0'a'", "\n\u00a0name = 'a'", "\nname = 'a'\u00a0", "\nname = \u201ca\u201d"} {
		err := config.Decode("f", []byte(text), new(struct{ Name string }))
		if want := fmt.Sprintf("%U", []rune(strings.TrimLeft(text, "\nname ='"))[0]); err == nil || !strings.HasPrefix(err.Error(), "f:2:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}
