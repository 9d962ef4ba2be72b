# T1. Healing threw away a validator's lock

This is [G1](bug-G1-lost-lock.md).
