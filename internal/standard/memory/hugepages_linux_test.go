package memory

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheProgramsCodeIsFoundApartFromTheHeap(t *testing.T) {
	start, end := mappingOf(MoveProgramToHugePages)
	holds := func(object any) bool {
		address := reflect.ValueOf(object).Pointer()
		return start <= address && address < end
	}
	require.True(t, holds(Total))
	require.False(t, holds(make([]byte, 1<<17)))
	MoveProgramToHugePages()
}
