package tempo

import (
	"os"
	"strconv"
	"strings"
)

// X is a trial's switch.
func X(name string, otherwise float64) float64 {
	for s := range strings.SplitSeq(os.Getenv("X"), ",") {
		if k, v, _ := strings.Cut(s, "="); k == name {
			n, _ := strconv.ParseFloat(v, 64)
			return n
		}
	}
	return otherwise
}

// The switches.
var (
	XBeat, XRelay, XBroker, XLeader, XHalf = X("beat", 0), X("relay", 0.3), X("broker", 0.4), X("leader", 0.2), X("half", 1)
)
