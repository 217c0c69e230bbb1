package wire

import "fmt"

// Refuse returns a refusal with a formatted reason.
func Refuse(code Refusal_Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}
}
