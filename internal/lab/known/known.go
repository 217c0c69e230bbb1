// Package known marks the tests of bugs that are still open. An ordinary run skips them, and
// .ci/known runs each by itself and expects it to fail.
package known

import (
	"os"
	"testing"
)

// variable is set to run the marked tests, which show the open bugs (gain not measured). It is off, since
// they fail. Set it to work on one, whose file in journal/bugs names its test. A script's mark is a condition
// of the same name.
const variable = "TALLYLOG_KNOWN_BUGS"

// Bug marks a test that always fails. It must be the test's first statement.
func Bug(t *testing.T) {
	t.Helper()
	if os.Getenv(variable) == "" {
		t.Skipf("this shows a known bug; set %s=1 to run it", variable)
	}
}

// Race marks a test that shows its bug only in some runs, and so may pass.
func Race(t *testing.T) {
	t.Helper()
	Bug(t)
}

// Limit is Bug for a test that asks for more than the manual promises. If it ever passes, the manual can promise more.
func Limit(t *testing.T) {
	t.Helper()
	Bug(t)
}
