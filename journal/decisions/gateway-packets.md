# A gateway's packets and wake-ups

## Question

At full size the gateways' machines run out of CPU time, half of it for packets ([the table](where-the-time-goes.md#why-reads-are-late)). One machine cannot show that, because a packet on loopback is nearly free.
With the real fan-out and the real load of one gateway, which packets and system calls does it pay for, and which can go?
The smallest fleet that answers it has three gateways of four cores, 133 nodes as processes on four machines, and the origin 60 ms away.
The main job then runs at full size again, to show what the changes gain there.
