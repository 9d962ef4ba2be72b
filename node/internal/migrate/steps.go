package migrate

import "example.org/changeover/node/internal/derived"

// steps are in the order in which they run. Raise datadir.CurrentFormat for the first that is added after a release.
var steps = []step{
	{2, "rebuild the indexes", derived.RebuildIndexes},
	{2, "prove the places of packets", derived.ReprovePackets},
}
