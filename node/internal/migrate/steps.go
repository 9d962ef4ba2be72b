package migrate

// steps are in the order in which they run. Raise datadir.CurrentFormat for the first that is added after a release.
var steps = []step{}
