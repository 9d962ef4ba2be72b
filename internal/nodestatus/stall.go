package nodestatus

import (
	"fmt"
	"regexp"
	"strconv"
)

const stallWords = "cannot tell whether the chain has stalled at height "

var stallPattern = regexp.MustCompile(stallWords + `(\d+)`)

// MayHaveStalled words the refusal of a node that knows of no later block, and has no fresh word from a quorum that there is none.
func MayHaveStalled(height int64) string {
	return fmt.Sprintf("this node %s%d, or has gone on without it; ask at that height (--height, or the header x-cosmos-block-height), or ask another node", stallWords, height)
}

// StalledAt returns the greatest height that such refusals name in an error, or 0 if it has none.
func StalledAt(err error) (height int64) {
	if err == nil {
		return 0
	}
	for _, match := range stallPattern.FindAllStringSubmatch(err.Error(), -1) {
		named, _ := strconv.ParseInt(match[1], 10, 64) // one that is too great is asked for in vain
		height = max(height, named)
	}
	return height
}
