# With `local`, a store with a subgroup cannot be saved again

- Cases: delivery-local-nested-store-fails
- Finder: a model tester of the part `delivery`
- Trigger: separate disks, `--output-location local`, no fault. `main` saves `state.zarr`, `state.zarr/group` and `state.zarr`
  again. The control saves the second store beside the first.
- Expected: status 0 and the files of `--sequential`.
- Got: status 1: "exists and is not a Zarr store". Without the third save, the run succeeds and `reprise collect` exits with 1.
  With a task output inside the store, `load_fields` of the store fails.
- Fix: none yet, and none was tried. The cases are expected to fail.
