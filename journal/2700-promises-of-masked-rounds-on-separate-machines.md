# 2700. The promises of masked rounds on separate machines

## The question

Do the promises hold for 40 masked members with 60 MB updates and the default settings, when whole machines are killed, paused, cut
off, emptied and lose power, some trainers use gateways, and some nodes use an archive? One machine has neither the links nor the
disk for that, and cannot cut one member's power and network together.
