"""A task writes a table as a ZIP archive, and as a compressed TAR archive. pandas selects both by the file name."""
import numpy as np
import pandas
import reprise


def write_table(values: reprise.Read, path: reprise.OutputFile) -> None:
    pandas.DataFrame({"level": values}).to_csv(path, index=False)


with reprise.Runtime() as runtime:
    tiles = runtime.create_partition(4, 2)
    level = runtime.create_field("level", tiles)
    runtime.write(level[tiles.whole], np.arange(4.0))
    runtime.launch(write_table, level[tiles.whole], "levels.csv.zip")
    runtime.launch(write_table, level[tiles.whole], "levels.csv.tar.gz")
