package daemon

import (
	"fmt"
	"os"

	"example.org/changeover/internal/module/keyfile"
	"example.org/changeover/x/changeover/ready"
)

// readKeyFiles comes before CometBFT reads them, since an operator may supply the key for the start alone.
// A pipe gives its text only once, so CometBFT then gets it by another pipe, and it never touches a disk.
func (s *start) readKeyFiles() (done func(), err error) {
	if !s.sends || s.Config.PrivValidatorListenAddr != "" {
		return func() {}, nil
	}
	path, named := s.Config.PrivValidatorKeyFile(), s.Config.PrivValidatorKey
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		s.keys = ready.ReadKeyFiles(s.Config, nil)
		return func() {}, nil //nolint:nilerr // CometBFT makes a key, or says what is wrong
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := keyfile.Parse(path, text)
	if err != nil {
		return nil, err
	}
	s.keys = ready.ReadKeyFiles(s.Config, key)
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() { _, _ = writer.Write(text); _ = writer.Close() }() // CometBFT refuses a key that is cut short
	s.Config.PrivValidatorKey = fmt.Sprintf("/dev/fd/%d", reader.Fd())
	return func() { s.Config.PrivValidatorKey = named; _ = reader.Close() }, nil
}
