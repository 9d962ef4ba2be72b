// Package checkedjson keeps small JSON objects with a checksum, so that a flipped bit is not believed.
// The checksum is the object's last field, which any other reader passes over.
package checkedjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"example.org/changeover/internal/durable"
)

const field = `"checksum":"`

// ErrDamaged is for what could be read, and is not what was written.
var ErrDamaged = errors.New("it is damaged")

func seal(opening []byte) []byte {
	return fmt.Appendf(nil, `%s%s%08x"}`, opening, field, crc32.ChecksumIEEE(opening))
}

// Marshal returns one line. The value must encode as an object.
func Marshal(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if text = bytes.TrimSuffix(text, []byte("}")); len(text) > 1 {
		text = append(text, ',')
	}
	return seal(text), nil
}

// Unmarshal also takes an object with no checksum, as earlier versions wrote. With an error it returns the zero value.
func Unmarshal[T any](text []byte) (value T, _ error) {
	text = bytes.TrimSpace(text)
	if at := bytes.LastIndex(text, []byte(field)); at >= 0 && !bytes.Equal(text, seal(text[:at])) {
		return value, fmt.Errorf("%w: it fails its checksum", ErrDamaged)
	}
	var decoded T
	if err := json.Unmarshal(text, &decoded); err != nil {
		return value, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return decoded, nil
}

// WriteFile is as durable as [durable.WriteFile].
func WriteFile(path string, value any) error {
	text, err := Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'))
}

// ReadFile is [Unmarshal] for a file, which its errors name.
func ReadFile[T any](path string) (value T, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = Unmarshal[T](text); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
