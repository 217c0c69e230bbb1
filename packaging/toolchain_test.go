package packaging

import (
	"go/version"
	"os"
	"regexp"
	"testing"
)

func TestTheProgramAsksForAPatchedGo(t *testing.T) {
	const least = "go1.26.12"
	text, err := os.ReadFile("../go.mod")
	if asked := regexp.MustCompile(`(?m)^toolchain (\S+)$`).FindSubmatch(text); asked == nil || version.Compare(string(asked[1]), least) < 0 {
		t.Errorf("go.mod does not ask for %s or later: %v", least, err)
	}
}
