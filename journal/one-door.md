# One door

An overloaded node refuses at [one place](../node/internal/mempool/door), by the wait that a newcomer would have.
