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

func TestLargeValuesAreShownAsTheyWereWritten(t *testing.T) {
	for size, age := range map[string]string{"90PB": "7y", "512MiB": "30d", "1500MB": "25h0m0s", "1001B": "1s", "0B": "0s"} {
		var v struct {
			Size config.Size
			Age  config.Duration
		}
		if err := config.Decode("f", fmt.Appendf(nil, "size = %q\nage = %q", size, age), &v); err != nil || v.Size.String() != size || v.Age.String() != age {
			t.Errorf("%s and %s gave %v, %v", size, age, v, err)
		}
	}
}

func TestAQuotedNumberIsNamedByItsSetting(t *testing.T) {
	err := config.Decode("f", []byte("[topic]\nlanes = '8'"), new(struct{ Topic struct{ Lanes int } }))
	if err == nil || !strings.HasPrefix(err.Error(), `f:2: the setting "topic.lanes" cannot be a TOML string`) {
		t.Error(err)
	}
}
