program model
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: phase
  complex(real64) :: amplitudes(2) = [(1, 10), (2, 20)]
  real(real64) :: values(2)
  call reprise_initialize()
  tiles = reprise_create_partition(2, 1)
  phase = reprise_create_field('phase', tiles, reprise_real64)
  call reprise_write_field(phase, tiles%whole, IMAGINARY_PARTS)
  call reprise_read_field(phase, tiles%whole, values)
  print '(i0)', nint(sum(values))
end program
