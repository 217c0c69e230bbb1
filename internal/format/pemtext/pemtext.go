// Package pemtext mends PEM files that people have joined, whose blocks pem.Decode would pass over in silence.
package pemtext

import "strings"

// PEM is ASCII, so without its marks and zero bytes UTF-16 of either order is the same text.
var unmarked = strings.NewReplacer("\ufeff", "", "\xff\xfe", "", "\xfe\xff", "", "\x00", "")

// Tidy undoes each part's byte-order mark, UTF-16, indentation and lack of a last newline.
func Tidy(joined []byte) (tidy []byte) {
	text := strings.ReplaceAll(unmarked.Replace(string(joined)), "-----BEGIN ", "\n-----BEGIN ")
	for line := range strings.Lines(text) {
		tidy = append(tidy, strings.TrimLeft(line, " \t")...)
	}
	return tidy
}
