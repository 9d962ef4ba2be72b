# G55. The override failed under sudo

Found by the internal review of the design, January 2027, as B5.

**How it showed.** Run as root, the command said `no running node took the override`. The node, which ran as its own user, logged nothing.

**Cause.** The order had mode 0600, and any error in reading it meant that there was none.

**Fix.** The order and its reply have mode 0644, whatever the umask. Neither is a secret: the right to give one is the right to write in the folder. An order that cannot be read is refused, with the error.
Both now lie beside the sign state, where a node can write even if `config` is read-only.

**Test.** `TestAnOverrideAndItsReplyCanBeReadByAnotherUser` failed before.

**Cost.** The command must be of the same version as the running node.
