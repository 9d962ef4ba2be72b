package priority

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunUsesItsThreadsAgainAndLowersNoOther(t *testing.T) {
	const jobs = 1000
	ownPriority := func() int {
		priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
		require.NoError(t, err)
		return 20 - priority // the system call's own scale
	}
	before, niceness := ownPriority(), map[int]int{}
	for range jobs {
		Run(func() { niceness[syscall.Gettid()] = ownPriority() })
	}
	require.Less(t, len(niceness), jobs/10)
	require.Equal(t, before, ownPriority())
	for _, nice := range niceness {
		require.GreaterOrEqual(t, nice, 10)
	}
}
