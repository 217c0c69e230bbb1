package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"
)

// print writes value if JSON was asked for, and otherwise what text adds to a table.
func (a *app) print(value any, text func(*table)) error {
	if a.json {
		return newEncoder(os.Stdout).Encode(value)
	}
	t := newTable(os.Stdout)
	text(t)
	return t.out.Flush()
}

func newEncoder(w io.Writer) *json.Encoder {
	encoder := json.NewEncoder(inertJSON{w})
	encoder.SetEscapeHTML(false)
	return encoder
}

// inertJSON escapes what JSON allows as it is, but a terminal would obey. Each write must be whole values.
type inertJSON struct{ out io.Writer }

func (w inertJSON) Write(values []byte) (int, error) {
	obeyed := func(r rune) bool {
		return r >= unicode.MaxASCII && (unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r))
	}
	var escaped []byte
	rest := values
	for i := bytes.IndexFunc(rest, obeyed); i >= 0; i = bytes.IndexFunc(rest, obeyed) {
		r, size := utf8.DecodeRune(rest[i:])
		escaped, rest = fmt.Appendf(escaped, `%s\u%04x`, rest[:i], r), rest[i+size:]
	}
	if escaped != nil {
		rest = append(escaped, rest...)
	}
	if _, err := w.out.Write(rest); err != nil {
		return 0, err
	}
	return len(values), nil
}

// table aligns the cells of consecutive rows.
type table struct{ out *tabwriter.Writer }

func newTable(w io.Writer) *table { return &table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t *table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(cellText(cell))
	}
	fmt.Fprintln(t.out, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// section starts a new table under a blank line.
func (t *table) section(headings ...any) {
	t.row()
	t.row(headings...)
}

// fields adds a row for each field of a flat struct, under its name in JSON.
func (t *table) fields(v any) {
	for field, value := range reflect.ValueOf(v).Fields() {
		t.row(field.Tag.Get("json"), value.Interface())
	}
}

func cellText(cell any) string {
	switch cell := cell.(type) {
	case []string:
		return strings.Join(cell, ",")
	case time.Time:
		return cell.UTC().Format(time.RFC3339)
	}
	return fmt.Sprint(cell)
}

// printable spells out control characters, so that text cannot forge a line or a
// column, or send commands to the terminal.
func printable(text string) string {
	var b strings.Builder
	for _, r := range text {
		if unicode.IsPrint(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

// note tells the user something that is not data.
func note(format string, args ...any) {
	fmt.Fprintln(os.Stderr, printable(fmt.Sprintf(format, args...)))
}

// when is a cell that is empty unless something holds.
func when(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}

// report prints the one result of a command.
func (a *app) report(what, value string) error {
	return a.print(map[string]string{what: value}, func(t *table) { t.row(what, value) })
}

// ready prints the line that scripts wait for. In JSON it has only the place to go to.
func (a *app) ready(place, advice string) error {
	return a.print(map[string]string{"ready": place}, func(t *table) { t.row("ready: " + advice) })
}
