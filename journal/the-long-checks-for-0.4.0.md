# The long checks for 0.4.0

CI leaves these checks out for their length, and none had run since 0.3.0. They shared eight cores of a 32-core machine, with no steal.
The tests of each target were started one by one from a queue, two to five at a time, and not through `make`. This entry is being filled in as they end.

| Check | Commit | Result |
|---|---|---|
| `skip-only.toml` on standard, fast and stock nodes | e742b485 | Passed |
| `make planted` | 7b312950 | Passed |
| `make follow` | 7b312950 | Passed |
| `make links`: K5's marked test | 7b312950 | Failed as marked. [Its mark](bug-K5-few-cores.md#the-marks) no longer needs five cores to be slow. |
| `make links`: K15's marked test | 7b312950 | Passed, so [the mark and the row are gone](bug-K15-backlog.md) |
