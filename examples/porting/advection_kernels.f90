! Upwind-biased advection on a periodic square grid. Neither MPI nor Reprise appears here.
module advection_kernels
  use, intrinsic :: iso_fortran_env
  implicit none
  private :: interpolate_face
  integer, parameter :: ghost_width = 2

contains

  ! Usage: PROGRAM CELLS_PER_SIDE STEP_COUNT [TILE_COUNT]
  integer function get_integer_argument(position, default_value) result(value)
    integer, intent(in) :: position, default_value
    character(32) :: text
    value = default_value
    call get_command_argument(position, text)
    if (text /= '') read (text, *) value
  end function

  subroutine initialize_rows(nx, first, last, tracer)
    integer, intent(in) :: nx, first, last
    real(real64), intent(inout) :: tracer(-1:nx + 2, first - 2:last + 2)
    integer :: x, y
    do concurrent(y=first:last, x=1:nx)
      tracer(x, y) = 1 + 1/(1 + 100*((real(x, real64)/nx - 0.5d0)**2 + (real(y, real64)/nx - 0.3d0)**2))
    end do
  end subroutine

  ! The value at the downwind face of `center`.
  elemental real(real64) function interpolate_face(upwind, center, downwind)
    real(real64), intent(in) :: upwind, center, downwind
    interpolate_face = 0.9d0*center + 0.2d0*downwind - 0.1d0*upwind
  end function

  subroutine advect_rows(nx, first, last, old, new)
    integer, intent(in) :: nx, first, last
    real(real64), intent(in) :: old(-1:nx + 2, first - 2:last + 2)
    real(real64), intent(inout) :: new(-1:nx + 2, first - 2:last + 2)
    real(real64), parameter :: courant_x = 0.2d0, courant_y = 0.1d0
    integer :: x, y
    do y = first, last
      do x = 1, nx
        new(x, y) = old(x, y) &
                    - courant_x*(interpolate_face(old(x - 1, y), old(x, y), old(x + 1, y)) &
                                 - interpolate_face(old(x - 2, y), old(x - 1, y), old(x, y))) &
                    - courant_y*(interpolate_face(old(x, y - 1), old(x, y), old(x, y + 1)) &
                                 - interpolate_face(old(x, y - 2), old(x, y - 1), old(x, y)))
      end do
    end do
  end subroutine

  ! A sum of the low bits of the values, which does not depend on the decomposition.
  integer(int64) function compute_checksum(nx, first, last, tracer) result(checksum)
    integer, intent(in) :: nx, first, last
    real(real64), intent(in) :: tracer(-1:nx + 2, first - 2:last + 2)
    integer :: x, y
    checksum = 0
    do y = first, last
      do x = 1, nx
        checksum = checksum + ibits(transfer(tracer(x, y), 0_int64), 0, 24)*(1 + mod(x + 3*y, 7))
      end do
    end do
  end function

  subroutine print_summary(checksum, seconds)
    integer(int64), intent(in) :: checksum
    real(real64), intent(in) :: seconds
    print '(a, i0, a, es10.4, a)', '{"result": ', checksum, ', "seconds": ', seconds, '}'
  end subroutine

end module
