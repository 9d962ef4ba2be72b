# S15. REST hung up on callers that it used to queue

**Found by** the internal test of these fixes, 9 January (answers2/2). The fix of [S10](bug-S10-grpc-and-rest-had-no-total.md) caused it.

**How it showed.** 1,500 wallets behind one address each made a request. 500 connections were closed with no answer, so those wallets could not tell whether they had paid.

**Cause.** REST had been given the RPC's listener, which closes a connection when it is full. The SDK's leaves the newcomer in the kernel's queue.

**Fix.** That part is undone. Requests and unread answers still take room, so memory is bounded as before.

**Test.** `TestRESTsCallersBeyondTheLimitWaitAndAreAnswered`.

**Cost.** As in 0.2.0 and on an unmodified node, one address can hold all of REST's connections while others wait.
