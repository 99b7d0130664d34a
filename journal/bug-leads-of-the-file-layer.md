# Leads of the file layer

Random programs of a model tester of the part `workflows` showed these. They have no case, and no fix was tried.

| Program | Result |
| --- | --- |
| Links an input, launches an output to its first path, and calls `chmod` on the link | The output gets that mode. It probably inherits it at its publication |
| Saves a store, removes it, and puts a link to itself there; then a takeover | Status 1 with ELOOP |
| An index launch with outputs among many changes of links, with two kills | Once, "cannot make canonical path" in a publication. It did not repeat |
