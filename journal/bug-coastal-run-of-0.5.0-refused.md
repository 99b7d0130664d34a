# A `coastal --output-directory` run of 0.5.0 did not resume

**Found by** a model acting as a tester of 0.7.0. A run of the lagoon that 0.5.0 had taken past its first series file
stopped at `--resume` with a changed launch.

**Cause.** 0.6.0 made `coastal` always launch `write_masked_rows`, and kept `write_rows` for the calls that an earlier
version had made. It asked for those with `upgrade_position`, which ends at 0.4.0. The change was written while 0.5.0 was
the version in development, but landed after its release, so 0.5.0 launched `write_rows` too.

**Fix.** The checkpoint has `version_05_end_position`. A checkpoint of 0.5.0 is recognized by the key
`accepts_netcdf_extension`, which every later version writes. That key's value would not do: it stays true in a run that
0.5.0 started and 0.7.0 continued with the newer task. The other user of `upgrade_position`, the conversion of Python
attributes, is in 0.5.0 already, so its boundary is right.

**Cost.** One integer in each checkpoint.

**Test.** `Bugs.admin-coastal-run-of-0.5.0-refused`.
