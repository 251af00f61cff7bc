# Where the main job's time goes on separate machines

## Questions

On one machine, twenty joiners share one disk and 32 cores with the sale, so it cannot show these:

1. With a link and a disk of its own, what keeps a joiner from the floor?
2. Do twelve 8-core nodes carry `shop` at 40,000 txn/s, and what is the sale's peak?
3. Do twenty replicas serve twenty times the reads of one, and do 64 joiners take longer than twenty?
