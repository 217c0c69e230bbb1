package wire

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// Refuse returns a refusal with a formatted reason. Roots cover reasons, so these must
// not depend on the Go release: they hold no library's error text, and all but ASCII is
// escaped, since what %q leaves unescaped changes with each version of Unicode.
func Refuse(code Refusal_Code, format string, args ...any) *Refusal {
	var reason strings.Builder
	for _, r := range fmt.Sprintf(format, args...) {
		if r <= unicode.MaxASCII {
			reason.WriteRune(r)
		} else {
			reason.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return &Refusal{Code: code, Reason: reason.String()}
}
