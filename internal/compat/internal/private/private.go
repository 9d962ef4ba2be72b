// Package private reaches the fields that our dependencies do not export.
package private

import (
	"fmt"
	"reflect"
)

// Field returns the address of a field of the struct that owner points to. A path of several names leads through structs and pointers.
func Field[T any](owner any, path ...string) (*T, error) {
	return At[T](Value(reflect.ValueOf(owner), path...), fmt.Sprintf("%T's field %v", owner, path))
}

// Value follows a path of names. It returns the zero Value if that leads nowhere.
func Value(from reflect.Value, path ...string) reflect.Value {
	for _, name := range path {
		if from = reflect.Indirect(from); from.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		from = from.FieldByName(name)
	}
	return from
}

// At returns the address of a field that has been found. The error calls it what.
func At[T any](field reflect.Value, what string) (*T, error) {
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() || !field.CanAddr() {
		return nil, fmt.Errorf("%s is gone, or is no longer a %s: use the release that go.mod names, or a fork that keeps it", what, reflect.TypeFor[T]())
	}
	return (*T)(field.Addr().UnsafePointer()), nil
}
