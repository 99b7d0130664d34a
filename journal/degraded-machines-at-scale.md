# Degraded machines on 205 separate machines

**Question.** The [exclusion of degraded machines](degraded-machines.md) has run only in the simulator and in network namespaces. Do its thresholds find the right machine, and no other,
on 205 virtual machines of one core, whose round trips take milliseconds and whose cores are stolen? One machine cannot answer that: it has neither those delays nor that many cores.
