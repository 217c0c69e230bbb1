package lineio

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestLinesAsPeopleSaveThem(t *testing.T) {
	for _, test := range []struct {
		input   string
		want    []string
		problem string
	}{
		{"", nil, ""},
		{"\ufeff", nil, ""},
		{"\ufeffa\r\n\r\nb\ufeff", []string{"a", "", "b\ufeff"}, ""},
		{"\ufeffa\r\n\r\n\ufeffb", []string{"a", ""}, "second byte-order mark"},
		{"a\rb \n\xff\xfd\n", []string{"a\rb ", "\xff\xfd"}, ""},
		{"a\rb \n\xff\xfe\n", []string{"a\rb "}, "UTF-16"},
		{"\xfd\xff\xfe\n", []string{"\xfd\xff\xfe"}, ""},
		{"\xff\xfe\xfd\n", nil, "UTF-16"},
		{"a\x00:\x001\x00\n\x00", nil, "UTF-16"},
		{"\x00a\x00:\x001\x00\n", nil, "UTF-16"},
		{"\n\x00a\x00:\x001\x00\n\x00", nil, "UTF-16"},
		{"\r\x00\n\x00a\x00:\x001\x00\r\x00\n\x00", nil, "UTF-16"},
		{"\x001\x00\n", nil, "UTF-16"},
		{"1\x00\n\x00", nil, "UTF-16"},
		{"\x00\x00\xfe\xff\x00\x00\x00a\x00\x00\x00\n", nil, "UTF-32"},
		{"key\x00value\x00\n", []string{"key\x00value\x00"}, ""},
		{"\xff\xfea\x00\n\x00", nil, "UTF-16"},
		{"a\rb\r", nil, "CR alone"},
		{"a\rb", nil, "CR alone"},
		{"a\r", []string{"a"}, ""},
		{"a\n" + strings.Repeat("b", MaxLine), []string{"a"}, "1 MiB"},
	} {
		in := NewReader(iotest.HalfReader(strings.NewReader(test.input)))
		var got []string
		line, err := in.Next()
		for ; err == nil; line, err = in.Next() {
			got = append(got, string(line))
		}
		if !slices.Equal(got, test.want) || errors.Is(err, io.EOF) != (test.problem == "") || !strings.Contains(err.Error(), test.problem) {
			t.Errorf("%.20q: got %q and %v", test.input, got, err)
		}
	}
}
