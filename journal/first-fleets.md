# The first fleets of 0.4.0

Each question was written before its fleet was started.

## 1. What share can one machine carry, and what fills first?

The world is 139,000 events a second for each of 144 eight-core machines. A machine of `76422ca` was full at that share.
One host cannot say whether that has changed, since its processes share no tunnel and no machine is slower than another.
The smallest grid with forwarded traffic is three by three, so this takes nine servers and three drivers. It also asks how many nodes such a machine should have.
