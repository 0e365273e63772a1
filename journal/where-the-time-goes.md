# Where the time goes

## The questions for other machines

1. At full size, and with nothing else on its 32 cores, how does match night's wait divide, and what gives way when the hall is doubled?
2. [On one machine](roofline.md) the slowest 1% queue for cores that the edges share with the crowd. Is that the drill's tail or the product's? Only separate machines can tell.
