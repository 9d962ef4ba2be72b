# H6. The vouching of a block raced with the saving of its results

Found by the race detector's first run on `node`, 9 January 2027 (D12).

**Cause.** The store sets an empty list of results to nil, as CometBFT's does, while another goroutine hashed it. Both values hash alike, so no answer was wrong.

**Fix.** The list is read before the block's execution returns.

**Test.** `go test -race ./node` reported it over 6,000 times. CI does not run that, but `TestTheListOfResultsIsReadBeforeTheBlockReturns` needs no detector.

The same run showed queries reading the SDK's `lastCommitInfo` while a commit replaces it. The SDK's own gRPC queries read it with no lock too, so that was left.
