"""Numbers the cells of a grid of 4 by 6. The argument is its stencil."""

import sys

import numpy as np
import reprise

runtime = reprise.Runtime()
grid = runtime.create_grid([reprise.GridAxis(4, 2, 1), reprise.GridAxis(6, 2, 1)], sys.argv[1])
flux = runtime.create_field("flux", grid)
flux[:] = np.arange(24).reshape(4, 6)
