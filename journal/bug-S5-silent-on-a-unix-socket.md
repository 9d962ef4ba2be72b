# S5. On a Unix socket, one websocket's end silenced all the others

**Found by** the internal tests of answers and of the record, January 2027 (answers/2, record/4).

**How it showed.** A subscriber heard nothing more, and got no error, once another client had come and gone.

**Cause.** A subscriber was named by its address, which all clients of a Unix socket share. Two TCP clients of different listeners could share one too.

**Fix.** Each websocket has a number. It costs nothing.

**Test.** `TestOnAUnixSocketEachWebsocketHasItsOwnSubscriptions`, which fails at d4857e1e.
