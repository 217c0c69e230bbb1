package simhost

import (
	"reflect"
	"strings"
)

// Held estimates the memory that root keeps alive, and gives the same answer in every run. It
// leaves out the simulated host, and cannot see what only a closure holds.
func Held(root any) int {
	w := memoryWalk{seen: map[reference]bool{}, arrays: map[uintptr]int{}}
	w.visit(reflect.ValueOf(root))
	for _, size := range w.arrays {
		w.bytes += size
	}
	return w.bytes
}

type memoryWalk struct {
	seen map[reference]bool
	// arrays has the most bytes seen of each by where it ends, which its slices have in common.
	arrays map[uintptr]int
	bytes  int
}

type reference struct {
	address uintptr
	to      reflect.Type
	length  int
}

func (w *memoryWalk) first(v reflect.Value, length int) bool {
	ref := reference{v.Pointer(), v.Type(), length}
	known := w.seen[ref]
	w.seen[ref] = true
	return !known && !v.IsNil()
}

func (w *memoryWalk) visit(v reflect.Value) {
	switch v.Kind() {
	case reflect.Interface:
		w.visit(v.Elem())
	case reflect.Pointer:
		if to := v.Type().Elem(); !foreign(to) && w.first(v, 0) {
			w.bytes += int(to.Size())
			w.visit(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			w.visit(v.Field(i))
		}
	case reflect.String:
		w.bytes += v.Len()
	case reflect.Map:
		if w.first(v, 0) {
			w.bytes += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
			for entry := v.MapRange(); entry.Next(); {
				w.visit(entry.Value())
			}
		}
	case reflect.Slice:
		size := v.Cap() * int(v.Type().Elem().Size())
		end := v.Pointer() + uintptr(size)
		w.arrays[end] = max(w.arrays[end], size)
		if v.Type().Elem().Kind() != reflect.Uint8 && w.first(v, v.Len()) {
			for i := range v.Len() {
				w.visit(v.Index(i))
			}
		}
	}
}

// foreign is true of the lab's own types, and of those that all messages of a type share.
func foreign(t reflect.Type) bool {
	return strings.Contains(t.PkgPath(), "/internal/lab/") || strings.HasPrefix(t.PkgPath(), "google.golang.org/protobuf")
}
