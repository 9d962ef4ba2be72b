package types_test

import (
	"strings"
	"testing"

	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	_ "example.org/changeover/x/changeover/types"
)

// SDK 0.50's command line takes descriptors as they were registered, and would print {} for a message from a file that came later.
func TestEachFileIsRegisteredAfterThoseThatItImports(t *testing.T) {
	checked := 0
	proto.HybridResolver.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Imports().Len() {
			if imported := file.Imports().Get(i); strings.HasPrefix(imported.Path(), "changeover/") {
				require.False(t, imported.IsPlaceholder(), "%s is registered before %s: rename the latter's Go file in proto/generate.sh", file.Path(), imported.Path())
				checked++
			}
		}
		return true
	})
	require.Positive(t, checked)
}
