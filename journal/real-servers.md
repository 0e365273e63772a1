# The hall and a race meeting on separate machines

## The questions

One machine of 32 cores cannot answer these: its crowd and its edges share cores, it cannot lose one server's unsynced writes, and it holds a fifth of the race meeting.

1. What does these machines' network carry without loss, by a machine's cores? [It dropped packets](where-the-time-goes.md#past-the-limits) in every run so far, so every size below follows from this.
2. Does the hall keep its wait of 0.1 s on three servers, when one loses its power and its unsynced writes at a goal?
3. Do 50,000 fans in two rooms wait at most 0.3 s, and 0.8 s if the loss of a room strikes them, at a quality of 0.9?
4. With eight idle cores for each controller, what holds up the slowest slots of 400,000 viewers? That needs all of a 32-core machine, with nothing beside it.
