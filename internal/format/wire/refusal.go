package wire

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// Refuse returns a refusal with a formatted reason. Clients believe one that f+1 brokers give,
// and roots of the first rules cover it, so it should not depend on the Go release: all but
// ASCII is escaped, since what %q leaves unescaped changes with each version of Unicode.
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
