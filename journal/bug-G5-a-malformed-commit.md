# G5. An RPC server could end the node with one answer

It is [J2](bug-J2-an-answer-that-panics.md). `TestAnRPCServersMalformedCommitDoesNotEndTheNode` shows it.
