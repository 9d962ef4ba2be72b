# Faults on the wire

A partition holds bytes back and closes nothing. Closing connections would be simpler, but tells both ends at once that
something is wrong, which a real partition never does. Holding makes every client find out by its own timeouts, and
delivers stale requests afterwards.

Proxies in userland need no root, unlike `tc` or `iptables`. They cost a process's attention for every byte: in `rough.toml`
the process that holds them had used 91 s of CPU after 220 s (machine overloaded; it does other work too). They cannot lose
or reorder packets, which TCP would turn into delay anyway.
