# A spare whose link drops large packets stops all checkpoints

- Cases: engine-spare-large-packet-cut
- Finder: a model tester of the part `engine`
- Trigger: `reprise node --spares 1` on 3 machines. The spare's switch port gets the MTU 1450.
- Expected: The spare counts as lost, as in the control, which cuts it off entirely, and checkpoints continue.
- Got: No checkpoint in 60 to 90 s: "is on 2 of the 3 required machines; node 2: its machine does not answer". Tasks continue.
- Fix: none yet, and none was tried. The cases are expected to fail.
