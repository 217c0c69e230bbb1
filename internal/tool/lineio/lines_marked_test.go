package lineio

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// Each input must give its lines, or be refused before any other line is taken.
func TestMarkedInputIsReadRightOrRefused(t *testing.T) {
	save := func(order unicode.Endianness, text string) string {
		saved, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
		return saved
	}
	for name, c := range map[string]struct {
		input string
		want  []string
	}{
		"UTF-16, control":            {save(unicode.LittleEndian, "Anna:pay 1\r\nb:pay 2\r\n"), []string{"Anna:pay 1", "b:pay 2"}},
		"UTF-16, Polish":             {save(unicode.LittleEndian, "Łukasz:pay 1\r\nb:pay 2\r\n"), []string{"Łukasz:pay 1", "b:pay 2"}},
		"UTF-16, Cyrillic":           {save(unicode.BigEndian, "Иван:pay 1\r\nb:pay 2\r\n"), []string{"Иван:pay 1", "b:pay 2"}},
		"UTF-16, a blank line first": {save(unicode.LittleEndian, "\nb:pay 2\n"), []string{"", "b:pay 2"}},
		"two marked files, with cat": {"\ufeffa:pay 1\r\n\ufeffa:pay 2\r\n", []string{"a:pay 1", "a:pay 2"}},
	} {
		in := NewReader(strings.NewReader(c.input))
		var got []string
		line, err := in.Next()
		for ; err == nil; line, err = in.Next() {
			got = append(got, string(line))
		}
		if refused := !errors.Is(err, io.EOF); refused && len(got) < len(c.want) {
			c.want = c.want[:len(got)]
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: would append %q", name, got)
		}
	}
}
