# The target at full size, after the pipeline and the door

## The questions

One machine holds eight validators with 2 GB of state, or 260 with almost no load. It cannot answer these.

1. **Where does the time go at full size?** That is `consortium.toml`: 20 validators hand over to 24, each on 8 cores with 30 GB of state and 20 million accounts. They need 730 GB of disk, and about 130 cores at a peak. With the load and the linked chains, that is 49 machines. No run of this size has had the tracer.
2. **Are 2 cores enough now?** `small-machines.toml` with a varied load needs 14 machines of 2 cores and two larger ones, for their disks.
3. **Does the slowest wait stay under 5 s three times running,** and when the network itself adds the delays and loses packets? That is the first question's machines again.
