# The public's share of an idle node

**The question.** `rpc-public-share` gives all public addresses' queries a tenth of one core. Does that throttle a public RPC node on the day that it upgrades? **It did.**

One standard node with a block each second, and 32 clients, shared four cores of a busy machine. Each figure is one run of 2 s, in answers a second, with default settings.

| Node | Call | From a private address | Through one public proxy | From 32 public addresses |
|---|---|---|---|---|
| Unmodified | `block` | 19,851 | 18,814 | 19,234 |
| | 100 accounts | 906 | 784 | 857 |
| f060093 | `block` | 9,570 | 274 | 376 |
| | 100 accounts | 1,751 | 94 | 98 |
| Before | `block` | 34,479 | 2,973 | 3,210 |
| | 100 accounts | 3,332 | 134 | 110 |
| **After** | `block` | 38,074 | **38,391** | **40,824** |
| | 100 accounts | 3,944 | **3,853** | **2,936** |

| Option | Verdict |
|---|---|
| A default of 0 | It leaves sentries open, and does nothing for the homes into which f060093 wrote 0.1. |
| A limit only on validators and sentries | A node cannot tell that it is a sentry. |
| **A limit only while the node is short of CPU** | Chosen. [The gauge](bug-K16-strangers-on-few-cores.md#the-design) was needed anyway. Otherwise the public gets half of the cores, as private clients do. |

**What it costs.** The setting no longer caps what the public can make an idle node spend. A node that its own work or its neighbours keep short of CPU still gives the public a tenth of a core.
